"""On a connection whose compare-and-set has lost, a block's write changes nothing, as it misses a reopening that was answered before its BEGIN. No fault.

Class: wrong
Promise: P26, and docs/freshness.md: "It also sees what other sites had answered by then ... with or without BEGIN". Nothing is under allow_stale.
Cause: after a lost compare-and-set, the connection's next read takes a lease for the next transaction. If that is a block,
`Leases::clock_stopped_at` (crates/core/src/leader/commit/leases.rs) dates its confirmation from that earlier read, and `Currency::blocker` lets it pass.
Right outcome: the block sees the change, or gets 40001.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.sailings]\nA = ["B"]\n'
SELL = "UPDATE sailings SET free = free - 1 WHERE port = '{}' AND v = 0"
READ = "SELECT _version FROM sailings WHERE port = 'B' AND v = 0 AND (SELECT free FROM sailings WHERE port = 'A' AND v = 199) > 0"
BOOK = "UPDATE sailings s SET free = s.free - 1 FROM sailings o WHERE s.port = 'B' AND s.v = 0 AND o.port = 'A' AND o.v = {} AND o.open"
TRIES = 8


def misses(has_lost, is_block):
    """How many bookings were made on a closed sailing, and how many were denied on a reopened one."""
    b, wrong = connect(sites["B"]), [0, 0]
    for is_open in (False, True):
        for v in range(1, TRIES + 1):
            if has_lost:
                version = sql(b, READ)[0][0]
                sql(rival, SELL.format("B")), sql(b, f"{SELL.format('B')} AND _version = {version}")
            sql(b, READ)
            sql(a, f"UPDATE sailings SET open = {is_open} WHERE port = 'A' AND v = {v}")
            is_block and sql(b, "BEGIN")
            booked, end = attempt(b, BOOK.format(v)), attempt(b, "COMMIT") if is_block else -1
            wrong[is_open] += (booked, end) == (not is_open, -1)
            time.sleep(0.2)
    return wrong


def keep_selling(connection):
    while not connection.closed:
        attempt(connection, SELL.format("A")), time.sleep(0.005)


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, rival = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE sailings (port text, v integer, open boolean, free integer, PRIMARY KEY (port, v))")
    sql(a, "INSERT INTO sailings SELECT 'A', n, true, 9999 FROM generate_series(0, 200) n")
    patiently(sites["B"], "INSERT INTO sailings VALUES ('B', 0, true, 9999)")
    list(
        ThreadPoolExecutor(20).map(
            lambda c: [sql(c, SELL.format("A")) for _ in range(20)], [connect(sites["A"]) for _ in range(20)]
        )
    )
    time.sleep(3)
    threading.Thread(target=keep_selling, args=[connect(sites["A"])], daemon=True).start()
    if any(controls := misses(has_lost=False, is_block=True) + misses(has_lost=True, is_block=False)):
        not_staged(f"with no lost compare-and-set, and without BEGIN: {controls}")
    sold, denied = misses(has_lost=True, is_block=True)
verdict(
    sold or denied,
    f"{sold} of {TRIES} blocks booked a closed sailing, and {denied} of {TRIES} found a reopened one closed; none with no lost compare-and-set, or without BEGIN",
)
