"""Blocks that all lock their rows in key order stand still for a second, and get 40001, once one of them is a retry.

Promise: docs/hot-rows.md: "If blocks wait for each other in a circle, one of them goes to the back." Locking in order is the usual cure for deadlocks.
Cause: a retry joins the lines of all its rows at once, which makes a circle out of blocks that keep to one order. `RowQueues::enqueue`
(crates/core/src/leader/commit/row_queues.rs) looks for a circle only when a locker that has rows asks for more, and `Lines::waits_for` follows only
the front of each line. If the retry is second in line then, the circle closes when the first leaves. Only the retry is woken, and it has no rows,
so nobody looks. All wait until a place expires. The loser is then the next retry, so it feeds itself: six clients that lock 3 of 6 rows in order,
beside 20 plain UPDATEs a second, commit 10 to 22 blocks a second. They commit about 250 without those UPDATEs, and PostgreSQL 360 with them.
Right outcome: once the holder has committed, the block that waits gets its answer at once, as in PostgreSQL.
"""

import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

LOCK = "SELECT free FROM stock WHERE port = 'A' AND item = {} FOR UPDATE"
TAKE = "UPDATE stock SET free = free - 1 WHERE port = 'A' AND item IN ({})"


def in_background(work):
    thread = threading.Thread(target=work)
    thread.start()
    time.sleep(0.06)
    return thread


def wait_after_commit(site, low, high, prepare, ask):
    """`holder` has the high row. `walker` has the low one, and asks for the high one after `third` has begun to `ask`.
    Returns how long `walker` still waits once `holder` has committed, and its answer."""
    holder, walker, third, seen = connect(site), connect(site), connect(site), []
    prepare(third, low, high)
    for connection, item in ((holder, high), (walker, low)):
        sql(connection, "BEGIN")
        sql(connection, LOCK.format(item))

    def walk():
        answer = attempt(walker, LOCK.format(high))
        seen.extend([time.monotonic(), answer if isinstance(answer, str) else "its row"])
        attempt(walker, TAKE.format(f"{low}, {high}"))
        attempt(walker, "COMMIT")

    def queue():
        sql(third, "BEGIN")
        ask(third, low, high)
        attempt(third, TAKE.format(f"{low}, {high}"))
        attempt(third, "COMMIT")

    threads = [in_background(queue), in_background(walk)]
    sql(holder, TAKE.format(high))
    attempt(holder, "COMMIT")
    committed = time.monotonic()
    for thread in threads:
        thread.join()
    return round(max(0, seen[0] - committed), 2), seen[1]


def one_by_one(connection, low, high):
    for item in (low, high):
        attempt(connection, LOCK.format(item))


def judge(prepare, ask):
    """In the control, the third block is a first try that locks its rows one by one."""
    with cluster("[sites]\nA = 1\n") as (_, sites):
        site = sites["A"]
        sql(connect(site), "CREATE TABLE stock (port text, item integer, free integer, PRIMARY KEY (port, item))")
        sql(connect(site), "INSERT INTO stock SELECT 'A', n, 100 FROM generate_series(1, 20) n")
        time.sleep(1.5)
        control = [wait_after_commit(site, n, n + 1, lambda *_: None, one_by_one) for n in range(1, 10, 2)]
        if sum(wait > 0.4 for wait, _ in control) > 1:
            not_staged(f"the control waited too: {control}")
        seen = [wait_after_commit(site, n, n + 1, lambda *given: prepare(site, *given), ask) for n in range(11, 20, 2)]
    verdict(
        sum(wait > 0.4 for wait, _ in seen) > 2, f"with both its rows free, a block waited and got {seen}; the control {control}"
    )


def lose_once(site, connection, low, high):
    """A plain UPDATE makes the block lose. In PostgreSQL the UPDATE waits instead."""
    sql(connection, "BEGIN")
    one_by_one(connection, low, high)
    sql(connection, TAKE.format(f"{low}, {high}"))
    other = connect(site)
    plain = in_background(lambda: sql(other, TAKE.format(low)))
    plain.join(0.3)
    attempt(connection, "COMMIT")
    plain.join()


judge(lose_once, one_by_one)
