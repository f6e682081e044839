"""The query of a `CREATE TABLE AS` in PL/pgSQL cannot see the block's variables: it gets 42703, or takes a column of that name in
silence.

Class: wrong
Promise: docs/reports.md: tables from queries and temporary tables "mean what they do in PostgreSQL 15". docs/triggers.md: "A
`DO` block may change the schema". docs/sql.md: "Whatever is not supported gets SQLSTATE `0A000` and a hint."
Cause: crates/sql/src/syntax/procedure.rs, run, turns all DDL in a block into a Step::Execute of its text, with no arguments.
That suits the rest, but PostgreSQL gives this statement's query the variables, as it does any query.
Right outcome: the table gets the one row that the variable picks, or the statement gets 0A000. A name that is both a column
and a variable gets 42702, as it does in a plain query.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def staged(a, variable, statement):
    """How many rows the statement put in `staged`, or else the SQLSTATE."""
    sql(a, "DROP TABLE IF EXISTS staged")
    done = attempt(
        a,
        f"DO $$ DECLARE {variable} integer := 7; BEGIN {statement} SELECT id FROM bookings b WHERE b.voyage = {variable}; END $$",
    )
    return done if isinstance(done, str) else sql(a, "SELECT count(*) FROM staged")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE bookings (id integer PRIMARY KEY, voyage integer); INSERT INTO bookings VALUES (1, 7), (2, 8), (3, 9)")
    control, made = (
        (staged(a, "wanted", statement), staged(a, "voyage", statement))
        for statement in ("CREATE TEMP TABLE staged (id integer); INSERT INTO staged", "CREATE TEMP TABLE staged AS")
    )
if control != (1, "42702"):
    not_staged(f"INSERT ... SELECT gave {control}")
verdict(
    made not in (control, ("0A000", "0A000")),
    f"with a variable, and with one that is named like a column, INSERT ... SELECT gives {control} and CREATE TABLE AS gives {made}",
)
