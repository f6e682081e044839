"""At a port whose uplink is slow, a plain booking waits for that uplink or is refused, although its copies are current.

Class: slow
Promise: docs/freshness.md: one that reads only `free > 0` waits "not at all". CHANGELOG.md: such bookings "still wait for nobody".
Cause: an assurance has ended when it comes, so `must_ask` (leader/commit/currency.rs) has every booking ask over the slow uplink.
Right outcome: the bookings commit within 0.5 s, as they did before d233343c. The clocks agree here.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import must, patiently
from defaults import attempt, cluster, connect, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.sailings]\nA = ["B"]\n'
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A'"
BOOK = "UPDATE sailings SET free = free - 1 WHERE port = 'B' AND EXISTS (SELECT 1 FROM sailings WHERE port = 'A' AND free > 0)"


def book(connection):
    began = time.monotonic()
    return attempt(connection, BOOK), time.monotonic() - began


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    b, seen = connect(sites["B"]), {}
    patiently(sites["A"], "CREATE TABLE sailings (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port)")
    for port in "AB":
        patiently(sites[port], f"INSERT INTO sailings VALUES ('{port}', 9999)")
    list(ThreadPoolExecutor(20).map(lambda it: [attempt(it, SELL) for _ in range(10)], [connect(sites["A"]) for _ in range(20)]))
    for delay in (0, 1500, 3200):
        must(folder, "fault", "slow", "B", str(delay))
        until = time.monotonic() + 2 + 2 * delay / 1000
        while time.monotonic() < until:
            book(b), time.sleep(0.1)
        answers, times = zip(*(book(b) for _ in range(5)), strict=True)
        seen[delay] = (5 - answers.count(1), round(1000 * statistics.median(times)))
verdict(any(refused or ms > 500 for refused, ms in seen.values()), f"(refused of 5, median in ms) by B's added delay: {seen}")
