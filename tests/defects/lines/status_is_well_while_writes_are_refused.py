"""`status` says "All is well" while a port refuses nearly every write, since its nodes and links are sound.

Class: misleading
Promise: docs/monitoring.md: "`tidemark status` says what is wrong".
Cause: it looked only at the state of nodes, copies and streams.
Right outcome: it names the port and the reason while the refusals last, and says that all is well after them.
"""

import time

from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def shows(folder, words, meanwhile):
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        meanwhile()
        if all(it in (screen := tidemark(folder, "status").stdout) for it in words):
            return screen.splitlines()[0]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    one, other = connect(sites["A"]), connect(sites["A"])
    sql(one, "CREATE TABLE t (id integer PRIMARY KEY, v bigint)"), sql(one, "INSERT INTO t VALUES (1, 0)")
    sql(other, "SET statement_timeout = 1")
    slow = "UPDATE t SET v = (SELECT count(*) FROM generate_series(1, 5000000))"
    if (answer := attempt(other, slow)) != "57014":
        not_staged(f"a slow write got {answer}")
    during = shows(folder, ["A (100%)", "57014"], lambda: [attempt(other, slow) for _ in range(30)])
    after = shows(folder, ["All is well"], lambda: sql(one, "UPDATE t SET v = 1"))
verdict(not during or not after, f"status said {during!r}, and afterwards {after!r}")
