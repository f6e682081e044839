"""`restore --until TIME`, with a time amid a DROP TABLE, holds in memory every commit that the backup keeps.

Class: crash
Promise: docs/continuous-backups.md: "A restore reads one base, and all updates since".
Cause: crates/archive/src/inventory/times.rs looked through whole chains for that change, and kept all that it read.
Right outcome: such a time takes no more memory than one just beside it.
"""

import datetime
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import is_saved, store
from _limits import patiently
from defaults import BIN, attempt, cluster, connect, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 300\n[report_copies.t]\n"*" = ["*"]\n[backup]\nto = "%s"\nbase_every = "10s"\n'


def shown(moment):
    return datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()


def peak_megabytes(moment):
    _, code, usage = os.wait4(subprocess.Popen([BIN, "restore", url, "--check", "--until", shown(moment)]).pid, 0)
    return None if code else usage.ru_maxrss // 1000


def write(site):
    session, end = connect(sites[site]), time.monotonic() + 40
    while time.monotonic() < end:
        attempt(session, f"UPDATE t SET n = n + 1 WHERE port = '{site}'")


with store() as (_, url):
    with cluster(CLUSTER % url) as (_, sites):
        patiently(
            sites["A"],
            "CREATE TABLE t (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port); CREATE TABLE old (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
            60,
        )
        for site in "AB":
            patiently(sites[site], f"INSERT INTO t VALUES ('{site}', 0)", 60) == 1 or not_staged(f"{site} has no row")
        list(ThreadPoolExecutor().map(write, "AB"))
        # Every time needs the commits of the 10 s before it.
        is_saved(url, shown(time.time() + 11), limit=120) or not_staged("the writes are not saved")
        began, _, ended = time.time(), patiently(sites["A"], "DROP TABLE old", 60), time.time()
        is_saved(url, shown(ended + 1), limit=120) or not_staged("the DROP is not saved")
    peaks = list(filter(None, (peak_megabytes(began + (ended - began) * step / 5) for step in range(6))))
len(peaks) > 3 or not_staged("most times are refused")
verdict(max(peaks) > min(peaks) + 15, f"peak MB at times from the start of the DROP to its end: {peaks}")
