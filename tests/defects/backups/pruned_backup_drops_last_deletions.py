"""A port is cut off for longer than `keep`. `retire --backup URL` misses its deletions, so a moved booking is there twice.

Class: wrong
Promise: docs/continuous-backups.md: a copy "gets the later writes from the backup". No transaction is applied in part.
Cause: with no base from before the cut, `versions_between` reads a later one, which has no deletions.
Right outcome: the heir has just the port's bookings, and keeps those of their group.
"""

from pathlib import Path

from _continuous import await_saved, becomes, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[groups]\ng = ["A", "B"]\n[report_copies.bookings]\nB = ["A"]
[backup]\nto = "%s"\nbase_every = "2s"\n"""
ROWS = "SET tidemark.max_lag = 0; SELECT port, count(*), min(slot), max(slot) FROM bookings WHERE port IN ('B', 'g') GROUP BY 1 ORDER BY 3"
MOVE = "UPDATE bookings SET slot = 3001 WHERE port = 'B' AND slot = 1; DELETE FROM bookings WHERE port = 'B' AND slot = 2999"


def bases():
    return set(Path(path).glob("*/B/*/base/*"))


with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE bookings (port text, slot int, PRIMARY KEY (port, slot))")
    sql(b, "INSERT INTO bookings SELECT 'B', n FROM generate_series(1, 3000) n"), patiently(sites["A"], ROWS)
    patiently(sites["A"], "INSERT INTO bookings VALUES ('g', 0)")
    must(folder, "fault", "partition", "B", "A"), sql(b, MOVE)
    # One may have been under way.
    for _ in range(2):
        old = bases()
        becomes(lambda old=old: any("#" not in it.name for it in bases() - old), 90) or not_staged("B saves no base")
    sql(b, "INSERT INTO bookings VALUES ('B', 3002)"), await_saved(url, b, "--without", "A"), must(folder, "fault", "kill", "B")
    # As pruning does, once they are older than `keep`.
    for base in old:
        base.unlink(missing_ok=True)
    must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept")
    rows = patiently(sites["A"], ROWS)
verdict(rows != [("g", 1, 0, 0), ("B", 3000, 2, 3002)], f"the heir has {rows}")
