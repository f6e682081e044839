"""A booking that reads a row which a neighbour has just changed waits for a distant port whose rows it never reads.

Class: slow
Promise: a write waits for no port that it does not concern.
Cause: it must come after that change, and its site's one clock follows the slowest copy.
Right outcome: its wait does not depend on FAR.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import attempt, cluster, connect, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nFAR = 1\n[links]\nA = { B = 10, FAR = 150 }\nB = { FAR = 150 }
[copies.sailings]\nA = ["B"]\n[copies.tides]\nFAR = ["B"]\n"""
BOOK = "UPDATE sailings SET free = (SELECT free FROM sailings WHERE port = 'A') WHERE port = 'B'"
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A'"


def median_ms():
    took = []
    for _ in range(9):
        attempt(a, SELL)
        began = time.monotonic()
        attempt(b, BOOK), took.append(round((time.monotonic() - began) * 1000))
    return statistics.median(took)


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        "CREATE TABLE tides (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE sailings (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port)",
    )
    for port in "AB":
        patiently(sites[port], f"INSERT INTO sailings VALUES ('{port}', 9999)")
    sellers = [connect(sites["A"]) for _ in range(20)]
    list(ThreadPoolExecutor(20).map(lambda it: [attempt(it, SELL) for _ in range(20)], sellers))
    time.sleep(4)
    healthy = median_ms()
    tidemark(folder, "fault", "slow", "FAR", "300", check=True)
    time.sleep(2)
    slow = median_ms()
verdict(slow > healthy + 200, f"median ms: {healthy}, and {slow} with FAR slow")
