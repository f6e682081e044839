"""When thousands of sessions wait for advisory locks, they are given locks that idle, connected sessions still hold. No node has been
paused, cut off or silent. The holders hear of it only at their next write (55P03). Meanwhile others' plain writes take 2 s or get 57014.

Class: wrong
Promise: docs/hot-rows.md, "A lock holds on every node of its site"; only "if a node is silent for 15 s, others may take its sessions'
locks". docs/overload.md, a site holds back the kinds that bring it the most work, and other kinds go first.
Cause: `Runner::take_lock` (crates/session/src/locks.rs) has each waiter ask the leader again every 100 ms, past the door, and each such
claim reads every holder. That makes the leader's queue seconds long. A holder's renewal (`request_for_claim`, `Connection::repeat`) joins
the same queue, is dropped after the default 2 s, and is sent again only 2 s later. A waiter with a `statement_timeout` keeps its place.
`Claim::living_others` (crates/sql/src/advisory.rs) takes a lease that is 15 s old for a dead session's.
Right outcome: no waiter is given a lock, as in the control with one waiter for each.
"""

import resource
import select
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict

HOLDERS, WAITERS = 300, 4000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def run(count, seconds):
    """Returns the keys that waiters were given, and what their holders' next writes got."""
    with cluster("[sites]\nA = 3\n") as (_, sites):
        site, given = sites["A"], set()
        sql(connect(site), "CREATE TABLE work (id int)")
        holders = [connect(site) for _ in range(HOLDERS)]
        for key, holder in enumerate(holders):
            sql(holder, f"SELECT pg_advisory_lock({key})")

        def log_in(k):
            node = site["nodes"][k % 3]
            waiter = psycopg2.connect(
                site["dsn"], host=node["host"], port=node["port"], options="-c statement_timeout=5min", async_=True
            )
            while (state := waiter.poll()) != psycopg2.extensions.POLL_OK:
                (poll := select.poll()).register(
                    waiter, select.POLLIN if state == psycopg2.extensions.POLL_READ else select.POLLOUT
                )
                poll.poll()
            return waiter.cursor()

        with ThreadPoolExecutor(16) as pool:
            cursors = list(pool.map(log_in, range(count)))
        waiting = dict(enumerate(cursors))
        for k, cursor in waiting.items():
            cursor.execute(f"SELECT pg_advisory_lock({k % HOLDERS})")
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not given:
            time.sleep(1)
            for k, cursor in list(waiting.items()):
                try:
                    if cursor.connection.poll() == psycopg2.extensions.POLL_OK:
                        given.add(k % HOLDERS)
                except psycopg2.Error:
                    del waiting[k]
        for cursor in cursors:
            cursor.connection.close()
        time.sleep(5)
        return given, {attempt(holders[key], "INSERT INTO work VALUES (1)") for key in given}


if run(HOLDERS, 25)[0]:
    not_staged("the control's waiters were given locks")
given, answers = run(WAITERS, 60)
verdict(
    bool(given),
    f"waiters were given {len(given)} of the {HOLDERS} locks that were held; their holders' writes then got {answers}",
)
