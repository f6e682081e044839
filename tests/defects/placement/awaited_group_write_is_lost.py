"""Under `tidemark.await_standby`, an answered write to the rows of a group of two is lost with its port (P151).

The answer waits for the port's standby, which keeps none of the group's rows. The other member is given up on once it is out of reach.
"""

import itertools
import random
import threading
import time

from common import attempt, cluster, connect, failed, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 150 }\n[groups]\nG = ["B", "C"]\n[standby]\nB = "A"\n'
ids, told, stopping = itertools.count(), {}, threading.Event()


def client():
    sql(connection := connect(sites["B"]), "SET tidemark.await_standby = on")
    while not stopping.wait(random.random() / 2):
        told[id] = attempt(connection, f"INSERT INTO t VALUES ('G', {(id := next(ids))})")


with cluster(TOML) as (folder, sites):
    sql(connect(sites["B"]), "CREATE TABLE t (o text, k int, PRIMARY KEY (o, k))")
    threads = [threading.Thread(target=client) for _ in range(40)]
    [thread.start() for thread in threads], time.sleep(2), tidemark(folder, "fault", "partition", "B", "C"), time.sleep(1)
    (
        stopping.set(),
        [thread.join() for thread in threads],
        tidemark(folder, "fault", "kill", "B"),
        tidemark(folder, "fault", "heal"),
        time.sleep(4),
    )
    if (done := tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")).returncode:
        failed(done.stderr[-300:])
    kept = {row[0] for row in sql(connect(sites["C"]), "SET tidemark.max_lag = 0; SELECT k FROM t WHERE o = 'G'")}
answered = {id for id, answer in told.items() if answer == 1}
verdict(
    answered - kept, f"{len(answered - kept)} of {len(answered)} answered writes are lost; the answers were {set(told.values())}"
)
