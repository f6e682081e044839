"""A block that holds `LOCK TABLE ... IN ACCESS EXCLUSIVE MODE` and exports the table commits, although another session's INSERT
was acknowledged meanwhile and is missing from the export.

Class: wrong
Promise: docs/sql.md, on LOCK TABLE: "It holds up no statement that takes no lock ... if one of those changes what your block
has read, the block gets `40001`." In PostgreSQL 15 the INSERT waits. The last release refused LOCK TABLE.
Cause: `lock_table` (crates/sql/src/run/intrinsic.rs) only takes an advisory lock. Unlike FOR UPDATE it does not have the
block's reads checked at COMMIT, so a block that has written nothing commits at its snapshot.
Right outcome: the INSERT waits or fails, or the block gets `40001`, or the LOCK is refused.
The control also writes a row, and gets the `40001`.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def export(k, writes):
    """Returns whether the lock guarded nothing, and what was seen."""
    a, b = connect(sites["A"]), connect(sites["A"])
    sql(a, "BEGIN")
    if isinstance(locked := attempt(a, "LOCK TABLE bookings IN ACCESS EXCLUSIVE MODE"), str):
        return False, f"the LOCK got {locked}"
    count = sql(a, "SELECT count(*) FROM bookings")[0][0]
    insert = pool.submit(attempt, b, f"INSERT INTO bookings VALUES ({k})")
    got_in = bool(wait([insert], 3).done) and insert.result() == 1
    if writes:
        attempt(a, f"INSERT INTO exports VALUES ({count})")
    end = attempt(a, "COMMIT")
    insert.result()
    return (
        got_in and end == -1,
        f"an INSERT {'committed' if got_in else 'did not commit'} under the lock, and the COMMIT of the block that had counted {count} rows got {'no error' if end == -1 else end}",
    )


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
    sql(connect(sites["A"]), "CREATE TABLE bookings (id int PRIMARY KEY); CREATE TABLE exports (n int PRIMARY KEY)")
    control, seen = export(1, True), export(2, False)
if control[0]:
    not_staged(f"in the control {control[1]}")
verdict(*seen)
