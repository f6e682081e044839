"""Two ports that restart with slow clocks while cut off from a third report almost no lag, give no WARNING and pass
`max_lag = '10s'`, although they lack a closing that is 25 s old.

One that hears nobody says that it cannot tell. Ports of one region may well share their uplink, their power and their time server.

Class: wrong
Promise: "Reads continue from the local prefix, which reports how far behind it is." docs/freshness.md: `max_lag` gives "A view
this fresh" or `55T02`. docs/failures.md: "Reported lags are true again once the sites have heard from each other."
Cause: `Node::handle_ping` (crates/core/src/node/messages.rs) calls `hear_of_gap(false, ..)` for any ping whose time is not
provisional. A ping does not say that its sender's time has a gap, as a member's message does. So each port takes the other's
time, which also goes on from a log, as proof that there was no downtime.
Right outcome: the bounded read gets `55T02`, and the plain one has the WARNING.
In the control C keeps its right clock. It needs a C compiler, for a library that sets one process's wall clock back.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import attempt, cluster, connect_node, not_staged, tidemark, verdict

TOML = """sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 20, C = 20 }, B = { C = 20 } }
copies.berths = { A = ["B"] }
"""
READ = "SELECT state FROM berths WHERE port = 'A'"
SHIM = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec -= 3600;
    return result;
}
"""


def restart(slow):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        shim = f"{folder}/../behind.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
        patiently(sites["A"], "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k))")
        patiently(sites["A"], "INSERT INTO berths VALUES ('A', 1, 'open')")
        if patiently(sites["B"], f"SET tidemark.max_lag = 0; {READ}") != [("open",)]:
            not_staged("B has no copy")
        time.sleep(2)
        fault(folder, "partition", "A", "B,C")
        [fault(folder, "kill", site) for site in slow]
        if patiently(sites["A"], "UPDATE berths SET state = 'closed' WHERE port = 'A'") != 1:
            not_staged("the berth was not closed")
        closed = time.monotonic()
        time.sleep(25)
        for site in slow:
            tidemark(folder, "fault", "start", site, env=os.environ | {"LD_PRELOAD": shim}).check_returncode()
        b = connect_node(sites["B"], sites["B"]["nodes"][0])
        time.sleep(1)
        plain, lag, is_warned = attempt(b, READ), attempt(b, "SHOW tidemark.lag_ms"), bool(b.notices)
        bounded = attempt(b, f"SET tidemark.max_lag = '10s'; {READ}")
        seen = (
            f"{time.monotonic() - closed:.0f} s after the closing B reads {plain}, with lag_ms {lag} and a WARNING: {is_warned}"
        )
        return bounded == [("open",)] or plain == [("open",)] and not is_warned, f"{seen}; under max_lag = '10s' {bounded}"


control, seen = ThreadPoolExecutor().map(restart, ["B", "BC"])
if control[0]:
    not_staged(f"with one slow clock, {control[1]}")
verdict(seen[0], f"with both clocks an hour behind, {seen[1]}. With one, {control[1]}")
