"""If another port's backup has a gap at the moment when a port is lost, `retire --backup URL` refuses for good, although the lost port has saved everything.

Class: loss
Promise: docs/continuous-backups.md, "Restoring a lost port": rows with no copy "come from the port's last saved second". It refuses only
  while "another site has not saved that far", and here every other site has saved further.
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs `extract_sites` asks `Inventory::choose` for every site's thread at the lost port's
  last position. A gap never fills, so its advice to let the others "catch up" cannot help. `retire` has no --until, and `--table` no --without,
  so even the rows from before the gap cannot be given to the heir.
Right outcome: the heir has both of C's bookings.
"""

from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved, becomes, check, outlast_log, position, said, store, store_down_for
from defaults import attempt, cluster, connect, not_staged, restart_with, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[backup]\nto = "%s"\n'
WRITE = "UPDATE bookings SET body = '{}' WHERE port = 'B'"


def fault(has_gap):
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
        node = sites["B"]["nodes"][0]
        if has_gap:
            restart_with(folder, sites["B"], node, "--log-kept-mib", "1")
        a, b, c = (connect(sites[name]) for name in "ABC")
        becomes(lambda: attempt(a, "CREATE TABLE bookings (port text, n integer, body text, PRIMARY KEY (port, n))") == -1, 20)
        await_saved(url, a)
        becomes(lambda: attempt(b, "INSERT INTO bookings VALUES ('B', 1)") == 1, 20)
        becomes(lambda: attempt(c, "INSERT INTO bookings VALUES ('C', 1)") == 1, 20)
        await_saved(url, c)
        with store_down_for(path, "B"):
            sql(c, "INSERT INTO bookings VALUES ('C', 2)")
            await_saved(url, c, "--without", "B")
            # So C has saved further than B.
            sql(b, WRITE), await_saved(url, b, "--without", "B")
            tidemark(folder, "fault", "kill", "C-1").check_returncode()
            if has_gap:
                outlast_log(folder, "B", b, WRITE)
        sql(b, WRITE)
        at = position(b)
        if not becomes(lambda: check(url, "--without", "C").stdout.partition(" as of ")[2] > at, 60):
            not_staged("B does not save again")
        done = tidemark(folder, "retire", "C", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
        rows = attempt(connect(sites["A"]), "SELECT n FROM bookings WHERE port = 'C' ORDER BY n")
        if rows != [(1,), (2,)]:
            return f"the heir answers {rows}, and retire says {said(done)!r}"


control, found = ThreadPoolExecutor().map(fault, [False, True])
if control:
    not_staged(f"with an outage that left no gap: {control}")
verdict(bool(found), found or "the heir has C's bookings")
