"""After a near port has once looked up a booking, a quiet port's plain bookings all wait for a distant holder, for good.

Class: slow
Promise: docs/freshness.md: a site covers a summary only if "under about one write in four changes it". Here every write does.
Right outcome: the bookings are answered locally, as before the look-up.
"""

import sys
import time

from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nFAR = 1\n[links]\nA = { B = 5, FAR = 150 }\nB = { FAR = 150 }
[copies.berths]\nA = ["B"]\n[copies.bookings]\nA = ["B", "FAR"]\n"""
SCHEMA = """CREATE TABLE berths (port text, v integer, open boolean, PRIMARY KEY (port, v));
CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO berths VALUES ('A', 1, true)"""
ids = iter(range(1, 10**6))


def book(count, pause=0):
    took = []
    for _ in range(count):
        time.sleep(pause)
        began = time.monotonic()
        assert sql(a, f"INSERT INTO bookings SELECT 'A', {next(ids)} FROM berths WHERE port = 'A' AND v = 1 AND open") == 1
        took.append(round((time.monotonic() - began) * 1000))
    return took


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, SCHEMA), time.sleep(1)
    from concurrent.futures import ThreadPoolExecutor

    def warm(n):
        return [sql(c, f"INSERT INTO bookings VALUES ('A', {-n * 100 - i})") for c in [connect(sites["A"])] for i in range(50)]

    list(ThreadPoolExecutor(20).map(warm, range(20))), time.sleep(3)
    before = book(10, 0.1) + book(1, 5.2)
    if sorted(before)[8] > 100:
        not_staged(f"{before} ms before the look-up")
    sql(b, "INSERT INTO bookings SELECT 'B', 1 WHERE EXISTS (SELECT 1 FROM bookings WHERE port = 'A' AND id = 1)")
    time.sleep(65 if "--long" in sys.argv else 2)
    burst, quiet = book(16, 0.1), book(4, 5.2)
verdict(min(quiet) > 100, f"bookings took {before} ms; after one look-up at B, {burst} in a burst and {quiet} at one in 5 s")
