"""Two ports, of which A has a late table that B holds, and a wall clock that is ahead. With the argument `control` it is right."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import must, patiently
from defaults import attempt, cluster, connect, connect_node, leader, not_staged, verdict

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
CLUSTER = '[sites]\nA = %d\nB = %d\n[links]\nA = { B = 10 }\n[copies.sailings]\nA = ["B"]\n'
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A' AND k = 0 RETURNING free"
READ = "SELECT free FROM sailings WHERE port = 'A' AND k = 0"
COPY = f"UPDATE sailings SET free = ({READ}) WHERE port = 'B' AND k = 0 RETURNING free"


@contextlib.contextmanager
def ports(toml=CLUSTER % (1, 1)):
    with tempfile.TemporaryDirectory() as tmp:
        os.environ.pop("LD_PRELOAD", None)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{tmp}/ahead.so", "-xc", "-"], input=SHIM, text=True, check=True)
        if "control" not in sys.argv:
            os.environ["LD_PRELOAD"] = f"{tmp}/ahead.so"
        with cluster(toml, "--memory", "256") as (folder, sites):
            patiently(sites["A"], "CREATE TABLE sailings (port text, k integer, free integer, PRIMARY KEY (port, k))")
            for port in "AB":
                patiently(sites[port], f"INSERT INTO sailings SELECT '{port}', k, 999999 FROM generate_series(0, 3) k")
            sellers = [connect(sites["A"]) for _ in range(20)]
            list(ThreadPoolExecutor(20).map(lambda it: [attempt(it, SELL) for _ in range(20)], sellers))
            yield folder, sites


def judge(stage):
    """A busy machine can let a fault's moment pass, so it takes three clusters without a miss to say OK."""
    clean = []
    for is_staged, has_missed, seen in (stage() for _ in range(6)):
        clean += [seen] * is_staged
        if has_missed or len(clean) == 3:
            verdict(has_missed, seen)
    not_staged("too little committed")


def around(fault, delay=200, nodes=(1, 1)):
    """A sells and B copies, while `fault` is called with the folder and the leaders. All that A sends is `delay` ms late."""
    with ports(CLUSTER % nodes) as (folder, sites), ThreadPoolExecutor(21) as pool:
        must(folder, "fault", "slow", "A", str(delay))
        time.sleep(6)
        leaders = {port: leader(folder, port, sites[port]["nodes"]) for port in "AB"}
        stays = {port: min(sites[port]["nodes"], key=lambda it: it == leaders[port]) for port in "AB"}
        sold, tries, is_over = [10**9], [], threading.Event()

        def sell():
            a = connect_node(sites["A"], stays["A"])
            while not is_over.wait(0.02):
                if isinstance(answer := attempt(a, SELL), list):
                    sold.append(answer[0][0])

        def copy(pause):
            b = connect_node(sites["B"], stays["B"])
            while not is_over.wait(pause):
                due, began = sold[-1], time.monotonic()
                if isinstance(answer := attempt(b, COPY), list):
                    tries.append((began, time.monotonic(), answer[0][0] > due))

        work = [pool.submit(sell), *(pool.submit(copy, 0.05 + it / 50) for it in range(20))]
        try:
            time.sleep(3)
            struck = time.monotonic()
            fault(folder, leaders)
            time.sleep(7)
        finally:
            is_over.set()
        [it.result() for it in work]
    before = [is_miss for _, ended, is_miss in tries if ended < struck]
    after = sorted(round(began - struck, 1) for began, ended, is_miss in tries if ended >= struck and is_miss)
    counts = f"{sum(before)} of {len(before)} before the fault, and {len(after)} of {len(tries) - len(before)} after it"
    seen = f"writes at B that missed an answered sale: {counts}, begun at {after[:1] + after[-1:]} s"
    return bool(before) and len(sold) >= 50, any(before) or bool(after), seen
