"""A leader whose store takes half a second for each write keeps the lead, although two members with sound stores could have it.

Class: slow
Promise: P61, and docs/failures.md: one slow disk should cost its site no more than a dead node.
Cause: `Stall` (core/src/storage/mod.rs) counted only the time of one batch, and began anew with each.
Right outcome: another node leads within 20 s. The control is a store that hangs for good.
"""

import os
import tempfile
import threading
import time
from pathlib import Path

from defaults import attempt, cluster, connect, connect_node, leader, not_staged, restart_with, sql, verdict


def hands_over_within(seconds):
    try:
        return bool(leader(folder, "A", others, seconds))
    except TimeoutError:
        return False


def write_slowly():
    while not done.is_set():
        fault.touch()
        attempt(writer, "UPDATE t SET n = n + 1")
        time.sleep(0.4)
        fault.unlink()
        time.sleep(0.1)


with tempfile.TemporaryDirectory() as tmp, cluster("[sites]\nA = 3\n") as (folder, sites):
    nodes, done = sites["A"]["nodes"], threading.Event()
    sql(
        connect(sites["A"]),
        "CREATE TABLE t (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0)",
    )
    for node in nodes:
        os.environ["TIDEMARK_DISK_FAULTS"] = node["faults"] = tempfile.mkdtemp(dir=tmp)
        restart_with(folder, sites["A"], node)
    slow = leader(folder, "A", nodes)
    others, fault = [it for it in nodes if it is not slow], Path(slow["faults"], "store-hangs")
    writer = connect_node(sites["A"], others[0])
    (thread := threading.Thread(target=write_slowly)).start()
    has_handed_over = hands_over_within(20)
    done.set(), thread.join()
    fault.touch(), attempt(writer, "UPDATE t SET n = n + 1")
    control = hands_over_within(60)
    fault.unlink()
    control or not_staged("even a hung store kept the lead, so this build injects no faults")
verdict(not has_handed_over, f"the node with the slow store has handed over within 20 s: {has_handed_over}")
