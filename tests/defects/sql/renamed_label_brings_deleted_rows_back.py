"""After ALTER TYPE ... RENAME VALUE, an index on an IMMUTABLE wrapper of `enum::text` keeps entries for ever: queries on its
plain column count deleted rows, and return rows that do not meet their WHERE, at every site.

Class: wrong. The wrapper is the usual way to index an enum's text, and the queries that go wrong never mention it.
Promise: docs/types.md, "A rename reaches the defaults, checks, indexes and views that have the label." docs/indexes.md, "Such
a function of yours may use only its arguments and built-ins. It reads no table, clock or setting".
Cause: `pure_routine` (crates/sql/src/compile/index.rs) admits a body whose result depends on a type's labels or field names,
and `alter` (crates/sql/src/ddl/user_type.rs) watches only texts that contain the old name. `Machine::entries`
(run/index_upkeep.rs) then computes other entries for the old rows, so DELETE and UPDATE leave the stored ones, and a read
through the index trusts them.
Right outcome: on PostgreSQL 15 the deleted row stays deleted, and the moved row is not found under its old voyage. Refusing
the index or the rename is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

WANTED = {"deleted": [], "count": [(8,)], "moved": []}


def run(name, renames):
    sql(home, f"CREATE TYPE {name}_stage AS ENUM ('held', 'booked')")
    sql(home, f"CREATE FUNCTION {name}_label({name}_stage) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text'")
    sql(home, f"CREATE TABLE {name} (id int PRIMARY KEY, voyage int, stage {name}_stage, notes text)")
    attempt(home, f"CREATE UNIQUE INDEX ON {name} (voyage, {name}_label(stage))")
    sql(home, f"INSERT INTO {name} SELECT n, n, 'held', repeat('x', 200) FROM generate_series(1, 3000) n")
    if renames:
        attempt(home, f"ALTER TYPE {name}_stage RENAME VALUE 'held' TO 'reserved'")
    sql(home, f"DELETE FROM {name} WHERE id = 5")
    sql(home, f"UPDATE {name} SET voyage = 9006 WHERE id = 6")
    position = sql(home, "SHOW tidemark.position")[0][0]
    sql(holder, f"SET tidemark.after = '{position}'")
    queries = {
        "deleted": f"SELECT id FROM {name} WHERE voyage = 5",
        "count": f"SELECT count(*) FROM {name} WHERE voyage BETWEEN 1 AND 10",
        "moved": f"SELECT id, voyage, length(notes) FROM {name} WHERE voyage = 6",
    }
    return [{what: attempt(connection, text) for what, text in queries.items()} for connection in (home, holder)]


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (folder, sites):
    home, holder = connect(sites["A"]), connect(sites["B"])
    control = run("control", False)
    if control != [WANTED] * 2:
        not_staged(f"without the rename, the queries gave {control}")
    seen = run("bookings", True)
    verdict(seen != [WANTED] * 2, f"the home gives {seen[0]} and the holder {seen[1]}, where {WANTED} is right")
