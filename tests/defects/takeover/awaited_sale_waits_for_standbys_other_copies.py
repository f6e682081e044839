"""Sales under `await_standby` wait for a slow port that shares no row with theirs, and get 40003, although the standby has them.

Class: promise
Promise: docs/standby.md: the answer waits until the standby has the write on disk. The standby is healthy, and 20 ms away.
Right outcome: a quarter of the sales at least are answered within 1 s, as when the standby holds nothing of the slow port's (run with `control`).
"""

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 20, K = 20 }\nS = { K = 20 }\n[standby]\nP = "S"\n'
COPY = "" if "control" in sys.argv else '[copies.sales]\nK = ["S"]\n'


def sell(n):
    time.sleep(n / 10)
    connection, began = connect(sites["P"]), time.monotonic()
    answer = attempt(connection, f"SET tidemark.await_standby = on; INSERT INTO sales VALUES ('P', {n})")
    return answer, time.monotonic() - began


with cluster(CLUSTER + COPY, "--memory", "128") as (folder, sites), ThreadPoolExecutor(60) as pool:
    patiently(sites["P"], "CREATE TABLE sales (port text, id integer, PRIMARY KEY (port, id))", 60)
    fault(folder, "slow", "K", "1850")
    time.sleep(4)
    answers, times = zip(*pool.map(sell, range(60)), strict=True)
failures, median = answers.count("40003"), statistics.median(times)
prompt = sum(answer == 1 and took < 1 for answer, took in zip(answers, times, strict=True))
verdict(prompt < 15, f"{prompt} of 60 sales were answered within 1 s, {failures} got 40003, and the median took {median:.2f} s")
