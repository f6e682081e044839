"""Where a port's clock is ahead and its link is slower one way, a write elsewhere uses a late row whose replacement it had answered.

Class: wrong
Promise: docs/freshness.md: a transaction that can write "also sees what other sites had answered by then".
Cause: the reader waits until its clock has passed the writer's, and `Contacts::time_lead` takes the link to be as fast both ways.
Right outcome: the reader sees every answered sale, or is refused.
"""

import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import patiently
from defaults import attempt, cluster, connect, tidemark, verdict

SHIM = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int ahead;
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 2; i + 1 < count; i++) ahead |= !strcmp(words[i], "--name") && words[i + 1][0] == 'A';
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead;
    return result;
}
"""
CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies.sailings]\nA = ["B"]\n'
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A' RETURNING free"
COPY = "UPDATE sailings SET free = (SELECT free FROM sailings WHERE port = 'A') WHERE port = 'B' RETURNING free"

with tempfile.TemporaryDirectory() as tmp:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{tmp}/ahead.so", "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{tmp}/ahead.so"
    with cluster(CLUSTER, "--memory", "256") as (folder, sites):
        a, b, missed = connect(sites["A"]), connect(sites["B"]), 0
        patiently(sites["A"], "CREATE TABLE sailings (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port)")
        for port in "AB":
            patiently(sites[port], f"INSERT INTO sailings VALUES ('{port}', 9999)")
        sellers = [connect(sites["A"]) for _ in range(20)]
        list(ThreadPoolExecutor(20).map(lambda it: [attempt(it, SELL) for _ in range(20)], sellers))
        tidemark(folder, "fault", "slow", "A", "200", check=True)
        time.sleep(6)
        for _ in range(10):
            sold, seen = attempt(a, SELL), attempt(b, COPY)
            missed += isinstance(sold, list) and isinstance(seen, list) and seen != sold
verdict(missed > 0, f"{missed} of 10 writes at B missed a sale that A had answered")
