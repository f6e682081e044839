"""Outside `public`, a broken constraint's TABLE_NAME is 'ops.bookings' and not 'bookings', so a handler that goes by it takes the
wrong branch.

Class: wrong
Promise: docs/triggers.md: "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15."
docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: the callers of SqlError::with_table, in crates/value/src/error.rs, pass the catalog's name, which has the schema in it.
GET STACKED DIAGNOSTICS gives that as it is, and so does crates/session/src/protocol/reply.rs, report, which also sends no
field for the schema. So drivers see the same, as in `diag.table_name`.
Right outcome: the table's name is 'bookings' in every schema, both in a handler and for the driver.
"""

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE {0}.bookings (id integer PRIMARY KEY); INSERT INTO {0}.bookings VALUES (1);
CREATE FUNCTION {0}.book() RETURNS text LANGUAGE plpgsql AS $$
DECLARE broken text;
BEGIN
    INSERT INTO {0}.bookings VALUES (1);
    RETURN 'booked';
EXCEPTION WHEN unique_violation THEN
    GET STACKED DIAGNOSTICS broken = TABLE_NAME;
    RETURN broken;
END $$"""


def names(a, schema):
    """The table that a handler is told of, and the one that the driver is."""
    sql(a, SCHEMA.format(schema))
    try:
        sql(a, f"INSERT INTO {schema}.bookings VALUES (1)")
    except psycopg2.IntegrityError as error:
        return sql(a, f"SELECT {schema}.book()")[0][0], error.diag.table_name


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SCHEMA ops")
    control, other = names(a, "public"), names(a, "ops")
if control != ("bookings", "bookings"):
    not_staged(f"in public they are told {control}")
verdict(other != control, f"a handler and the driver are told {control} in public, and {other} in ops")
