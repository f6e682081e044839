"""A write under `await_holders` whose leader hands over is answered only after 2 s, with a WARNING that names a holder which has it.

Class: slow
Promise: docs/freshness.md: the WARNING names each holder "that was out of reach, took longer, or has a node or a copy over 2 s behind".
Cause: a new leader is not told which answers wait, and speaks only for those that can have no WARNING (`Spreading::take_over`).
Right outcome: no WARNING names BERGEN.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from defaults import cluster, connect_node, sql, status, verdict

CLUSTER = """[sites]\nA = 3\nBERGEN = 1\n[links]\nA = { BERGEN = 150 }
[copies.berths]\nA = ["BERGEN"]\n[settings]\nawait_holders = ["berths"]\n"""

with cluster(CLUSTER, "--memory", "256") as (folder, sites), ThreadPoolExecutor(1) as pool:
    name = status(folder, "A")["leader"]
    leading, other = (next(n for n in sites["A"]["nodes"] if (n["name"] == name) == leads) for leads in (True, False))
    a, reader = connect_node(sites["A"], other), connect_node(sites["A"], other)
    sql(a, "CREATE TABLE berths (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    a.notices.clear()
    write = pool.submit(sql, a, "INSERT INTO berths VALUES ('A')")
    while not write.done() and not sql(reader, "SELECT * FROM berths WHERE port = 'A'"):
        pass
    os.kill(leading["pid"], signal.SIGTERM)
    write.result()
verdict(any("BERGEN" in it for it in a.notices), f"the write's warnings: {a.notices}")
