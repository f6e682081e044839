"""A booking that uses only its own port and a neighbour 10 ms away waits for a distant port whose rows it never reads.

Class: slow
Promise: a write waits for no port that it does not concern. d253b174 answers it in a few ms.
Cause: `Currency::blocker` has a reader of whole late rows wait for its site's clock, which trails by the site's longest link.
Right outcome: its wait does not depend on FAR.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import cluster, connect, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nFAR = 1\n[links]\nA = { B = 10, FAR = 150 }\nB = { FAR = 150 }\n[copies.sailings]\nA = ["B"]\n'
BOOK = "UPDATE sailings s SET free = s.free - 1 FROM sailings o WHERE s.port = 'B' AND s.v = 0 AND o.port = 'A' AND o.v = 0 AND o.free > 0"
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A' AND v = 0"


def median_ms(b):
    took = []
    for _ in range(9):
        began = time.monotonic()
        sql(b, BOOK), took.append(round((time.monotonic() - began) * 1000))
    return statistics.median(took)


def waits(copies):
    with cluster(CLUSTER + copies, "--memory", "256") as (folder, sites):
        sql(
            connect(sites["A"]),
            "CREATE TABLE tides (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE sailings (port text, v integer, free integer, PRIMARY KEY (port, v))",
        )
        [patiently(sites[p], f"INSERT INTO sailings VALUES ('{p}', 0, 9999)") for p in "AB"]
        list(ThreadPoolExecutor(20).map(lambda c: [sql(c, SELL) for _ in range(20)], [connect(sites["A"]) for _ in range(20)]))
        time.sleep(4)
        b = connect(sites["B"])
        seen = {"healthy": median_ms(b)}
        for name, fault in {"FAR slow": ("slow", "FAR", "300"), "FAR dead": ("kill", sites["FAR"]["nodes"][0]["name"])}.items():
            tidemark(folder, "fault", *fault).check_returncode(), time.sleep(2)
            seen[name] = median_ms(b)
        return seen


control, held = waits(""), waits('[copies.tides]\nFAR = ["B"]\n')
verdict(
    held["FAR slow"] > control["FAR slow"] + 200,
    f"median ms: {held} if B holds an unrelated table of FAR's, and {control} if not",
)
