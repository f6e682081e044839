"""A port that restarts while cut off, with its clock behind, reports almost no lag, gives no WARNING and passes `max_lag =
'10s'`, although it lacks a berth's closing that is 25 s old.

Class: wrong
Promise: "Reads continue from the local prefix, which reports how far behind it is." docs/freshness.md: `max_lag` gives "A view
this fresh" or `55T02`. docs/failures.md admits that such a site "understates its lag by its downtime", but the site can see
that its clock is before its own log.
Cause: the restarted site's time goes on from its last logged time when the wall clock is behind that
(crates/core/src/network_time.rs), and lags are measured by it.
Right outcome: the read sees the closing or gets `55T02`, and a read with no limit has the WARNING.
The control restarts with a right clock. It needs a C compiler, for a library that sets one process's wall clock back.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import attempt, cluster, connect_node, not_staged, tidemark, verdict

TOML = 'sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\nreport_copies.berths = { A = ["B"] }\n'
READ = "SELECT state FROM berths WHERE port = 'A'"
SHIM = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec -= BEHIND;
    return result;
}
"""


def restart(behind):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        shim = f"{folder}/../behind.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DBEHIND={behind}", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        patiently(
            sites["A"],
            "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1, 'open')",
        )
        if patiently(sites["B"], f"SET tidemark.max_lag = 0; {READ}") != [("open",)]:
            not_staged("B has no copy")
        time.sleep(2)
        fault(folder, "partition", "A", "B")
        fault(folder, "kill", "B")
        if patiently(sites["A"], "UPDATE berths SET state = 'closed' WHERE port = 'A'") != 1:
            not_staged("the berth was not closed")
        closed = time.monotonic()
        time.sleep(25)
        tidemark(folder, "fault", "start", "B", env=os.environ | {"LD_PRELOAD": shim}).check_returncode()
        b = connect_node(sites["B"], sites["B"]["nodes"][0])
        plain, lag, is_warned = attempt(b, READ), attempt(b, "SHOW tidemark.lag_ms"), bool(b.notices)
        bounded = attempt(b, f"SET tidemark.max_lag = '10s'; {READ}")
        is_wrong = bounded == [("open",)] or plain == [("open",)] and not is_warned
        return (
            is_wrong,
            f"{time.monotonic() - closed:.0f} s after the closing a read gives {plain} with lag_ms {lag} and {'a' if is_warned else 'no'} WARNING, and under max_lag = '10s' {bounded}",
        )


control, seen = ThreadPoolExecutor().map(restart, [0, 3600])
if control[0]:
    not_staged(f"with a right clock, {control[1]}")
verdict(seen[0], f"with its clock an hour behind, {seen[1]}. With a right one, {control[1]}")
