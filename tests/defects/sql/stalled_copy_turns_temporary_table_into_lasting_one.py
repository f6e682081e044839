"""While another port is cut off, a query that joins a new temporary table with that port's copy reads the lasting table of the
same name instead, or gets `42P01`.

Class: wrong. The only sign is the usual WARNING about an older prefix, and that prefix never had these rows in the table that
was named.
Promise: docs/reports.md, a temporary table "needs no other site", and "can be written, read, indexed, truncated and dropped".
A session that cannot have its tables gets `55P03`. docs/migrations.md gives `55T02` for a statement that "does not fit the
older schema".
Cause: the read goes back to the stalled copy's position, and the session's own catalog goes back with it, since
`Guard::get_temporary` (crates/executor/src/guard.rs) reads it as ordinary rows. `Catalog::locate`
(crates/sql/src/catalog/names.rs) then takes the next schema. `Room::require_kept` guards only against a lost room.
Right outcome: PostgreSQL 15 always reads the temporary table. Here its row, no row, or a refusal such as `55T02` is right.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def join(table):
    """Makes a temporary table, and joins it with the other port's rows."""
    sql(reader, f"CREATE TEMP TABLE {table} (id int, source text)")
    sql(reader, f"INSERT INTO {table} VALUES (1, 'temporary')")
    return attempt(reader, f"SELECT source FROM {table} JOIN rates USING (id)")


def is_right(answer):
    return answer in ([("temporary",)], []) or isinstance(answer, str) and answer.startswith("55")


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (folder, sites):
    home, reader = connect(sites["A"]), connect(sites["B"])
    sql(home, "CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)")
    for table in ("control", "picks"):
        sql(home, f"CREATE TABLE {table} (id int, source text); INSERT INTO {table} VALUES (1, 'lasting')")
    time.sleep(1)
    control = join("control")
    if control != [("temporary",)]:
        not_staged(f"with no cut, the join gave {control}")
    tidemark(folder, "fault", "partition", "A", "rest").check_returncode()
    time.sleep(3)
    seen = join("picks"), join("fresh")
    verdict(
        not all(map(is_right, seen)), f"the join gave {seen[0]} beside a lasting table of that name, and {seen[1]} without one"
    )
