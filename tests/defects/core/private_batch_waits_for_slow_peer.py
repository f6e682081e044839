"""Beside a slow peer, a 500 kB write to a table that no other site holds waits for seconds, although there is memory for it.

Class: slow
Promise: P50, and a write waits for no port that it does not concern. Before bee7dabd it took under 0.1 s.
Cause: `is_behind_another` (long/memory_queue.rs) queues it behind a larger write, which waits for memory that others keep while they wait for the peer.
Right outcome: it is answered within 2 s.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA = { B = 80 }\n[copies.shared]\nA = ["B"]\nB = ["A"]\n[copies.own]
[settings]\norder = ["A", "B"]\n"""
ids = itertools.count(1)


def insert(table, rows):
    connection, began = connect(sites["B"]), time.monotonic()
    got = attempt(
        connection,
        f"INSERT INTO {table} SELECT 'B', {next(ids)} * 100000 + i, repeat('x', 1000) FROM generate_series(1, {rows}) i",
    )
    return round(time.monotonic() - began, 2), got


def slowest():
    large, small = [pool.submit(insert, "shared", 8000) for _ in range(5)], []
    while not all(it.done() for it in large):
        time.sleep(0.3), small.append(insert("own", 500))
    return max(small, key=lambda it: it[0]), [it.result() for it in large]


with cluster(CLUSTER, "--memory", "256") as (folder, sites), ThreadPoolExecutor(5) as pool:
    for table in ("shared", "own"):
        sql(connect(sites["A"]), f"CREATE TABLE {table} (port text, id bigint, body text, PRIMARY KEY (port, id))")
    control = slowest()
    tidemark(folder, "fault", "slow", "A", "600", check=True), time.sleep(3)
    seen = slowest()
verdict(
    seen[0][0] > 2, f"(seconds, answer) of the slowest private write, and of the large ones: {seen}; with A healthy: {control[0]}"
)
