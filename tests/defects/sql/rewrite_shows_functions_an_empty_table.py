"""ALTER COLUMN TYPE ... USING f(column) replaces every value by NULL if f looks rows up in the same table, because f sees the
table empty.

Class: loss. The statement succeeds, and the column's old values are gone. ADD COLUMN ... DEFAULT f() and a new domain's check
see the same empty table.
Promise: docs/sql.md, "A statement that succeeds has the rows and effects that it has in PostgreSQL 15". "A statement, its
subqueries and its `STABLE` functions see the rows as they were when the statement began."
Cause: `rewrite` (crates/sql/src/ddl/rewrite.rs) puts the new, empty storage under the table's name, and the old rows under
`tidemark.source`, before it runs its INSERT ... SELECT. Each function that this calls resolves the name to the new storage.
Right outcome: on PostgreSQL 15 the column holds each parent's code. A refusal that leaves the ids in place is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROWS = "(1, 'yard', NULL), (2, 'block', 1), (3, 'bay', 2), (4, 'tier', 5), (5, 'gate', 1)"
BEFORE, AFTER = [None, 1, 2, 5, 1], [None, "yard", "block", "gate", "yard"]


def convert(table, looked_up):
    """Turns the parents' ids into their codes, which a function finds in the table `looked_up`."""
    sql(connection, f"CREATE TABLE {table} (id int PRIMARY KEY, code text, parent int); INSERT INTO {table} VALUES {ROWS}")
    sql(
        connection,
        f"CREATE FUNCTION code_in_{table}(int) RETURNS text STABLE LANGUAGE sql AS 'SELECT code FROM {looked_up} WHERE id = $1'",
    )
    answer = attempt(connection, f"ALTER TABLE {table} ALTER parent TYPE text USING code_in_{table}(parent)")
    return answer, [parent for (parent,) in sql(connection, f"SELECT parent FROM {table} ORDER BY id")]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, f"CREATE TABLE codes (id int PRIMARY KEY, code text, parent int); INSERT INTO codes VALUES {ROWS}")
    control = convert("control", "codes")
    if control != (-1, AFTER):
        not_staged(f"with a look-up in another table, the change gave {control}")
    answer, parents = convert("places", "places")
    verdict(
        parents != (BEFORE if isinstance(answer, str) else AFTER),
        f"ALTER TABLE gave {answer}, and the parents {BEFORE} are now {parents}",
    )
