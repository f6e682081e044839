#!/usr/bin/python3
"""A site that starts alone, with its clock a year ahead, moves the other sites' positions there for good.

Correct: once that clock is right, the other site's positions are within a day of the date.
"""

import os
import subprocess
import time

from common import not_staged, seconds_until_write, verdict
from intruder import deployment

DAY = 86400
SHIM = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 365 * 86400;
    return result;
}
"""

with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run(
        "A",
        "CREATE TABLE own (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
    )
    cluster.kill("A")
    cluster.kill("B")
    fast = {"LD_PRELOAD": f"{cluster.tmp}/fast.so", "RUST_LOG": "error"}
    subprocess.run(["cc", "-shared", "-fPIC", "-o", fast["LD_PRELOAD"], "-xc", "-"], input=SHIM, text=True, check=True)
    cluster.nodes["B"] = subprocess.Popen(f"{cluster.folder('B')}/start", env={**os.environ, **fast})
    if seconds_until_write(cluster.site("B"), "SELECT 1", 60) is None:
        not_staged("B does not serve")
    # It is refused, or else it takes the time along.
    seconds_until_write(cluster.site("B"), "INSERT INTO own VALUES ('B') ON CONFLICT DO NOTHING", 3)
    cluster.start("A")
    cluster.run("A", "INSERT INTO notes VALUES ('A')")
    cluster.run("B", "INSERT INTO notes VALUES ('B')")
    cluster.kill("B")
    cluster.start("B")
    position = cluster.run("A", "INSERT INTO own VALUES ('A'); SHOW tidemark.position")[0][0]
    days = (int(position[:16], 16) / 1e6 - time.time()) / DAY
    verdict(days > 1, f"A's positions are {days:.0f} days ahead")
