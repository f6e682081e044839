"""After a called procedure has truncated a table, `INSERT ... ON CONFLICT DO NOTHING` still finds the old rows, and skips the new.
The block commits with the table empty. For a temporary table that is new, and happens only from about 2,000 rows on.

Class: loss. `ON CONFLICT DO UPDATE ... WHERE` and a handler for `unique_violation` drop the rows too, and a plain INSERT gets 23505.
Promise: "A statement that succeeds has PG's rows and effects. The rest gets `0A000`", and "EXECUTE, CALL and DDL under DO work".
Cause: the TRUNCATE gives the table a new id, as `empty` (crates/sql/src/ddl/temporary.rs) now also does for a large temporary one.
The block's plan has the old id, and only `require_current` keeps it from that. `occupant` and `arbitrate` (run/write.rs) read
without it, so a statement whose rows all conflict is never refused. If any row does not conflict, it gets 0A000, also where it
worked with a smaller temporary table.
Right outcome: the table has the 100 new rows, as in PostgreSQL 15, or the block gets 0A000 and has no effect.
The controls have the TRUNCATE in the block itself, and a temporary table of 500 rows.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def reload(kind, rows, emptying):
    """The block's error, if any, and the rows that are left."""
    sql(connection, f"DROP TABLE IF EXISTS rates; CREATE {kind} TABLE rates (id int PRIMARY KEY, rate int)")
    sql(connection, f"INSERT INTO rates SELECT n, 1 FROM generate_series(1, {rows}) n")
    insert = f"INSERT INTO rates SELECT n, 2 FROM generate_series({rows} - 99, {rows}) n ON CONFLICT DO NOTHING"
    answer = attempt(connection, f"DO $$ BEGIN {emptying}; {insert}; END $$")
    return answer if isinstance(answer, str) else None, sql(connection, "SELECT count(*) FROM rates")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE PROCEDURE clear_rates() LANGUAGE plpgsql AS $$ BEGIN TRUNCATE rates; END $$")
    controls = [
        reload("", 500, "TRUNCATE rates"),
        reload("TEMP", 5000, "TRUNCATE rates"),
        reload("TEMP", 500, "CALL clear_rates()"),
    ]
    if controls != [(None, 100)] * 3:
        not_staged(f"the controls gave {controls}")
    lasting, temporary = reload("", 500, "CALL clear_rates()"), reload("TEMP", 5000, "CALL clear_rates()")
    verdict(
        lasting not in [(None, 100), ("0A000", 500)] or temporary not in [(None, 100), ("0A000", 5000)],
        f"of 100 rows, the error and the rows left are {lasting} for a lasting table, and {temporary} for a temporary one",
    )
