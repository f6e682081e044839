"""After a port whose clock is 8 s fast has been cut off, a node that restarts at another port understates its lag, and `max_lag`
passes an older view there. The other nodes of its site, which has never been down, refuse the same read.

Class: wrong
Promise: "Reads continue from the local prefix, which reports how far behind it is." docs/failures.md: "Lags allow for clocks that
differ ... and so do `max_lag` and the WARNING". It excuses a jump, and a site that restarts with a slow clock. Neither happens here.
Cause: `NetworkTime::eased` (crates/core/src/network_time.rs) counts only what the time has lost since this process began. A member's
message passes on the time, and not that count.
Right outcome: each node's lag is at least the age of the closing that it lacks, and a smaller `max_lag` gets `55T02`.
The control is a node that has not restarted. It needs a C compiler, for a library that sets one port's wall clock ahead.
"""

import os
import subprocess
import tempfile
import time

from defaults import attempt, cluster, connect, connect_node, not_staged, sql, status, tidemark, verdict

TOML = 'sites = { A = 1, B = 3 }\nlinks = { A = { B = 20 } }\nreport_copies.berths = { A = ["B"] }\n'
READ = "SELECT state FROM berths WHERE port = 'A'"
SHIM = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int ahead;
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 1; i + 1 < count; i++) if (!strcmp(words[i], "--name") && words[i + 1][0] == 'A') ahead = 8;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead;
    return result;
}
"""


def read(node):
    connection = connect_node(sites["B"], node)
    age = int(time.monotonic() - closed)
    plain, lag = sql(connection, READ), int(sql(connection, "SHOW tidemark.lag_ms")[0][0])
    bounded = attempt(connection, f"SET tidemark.max_lag = '{age - 1}s'; {READ}")
    seen = f"{age} s after the closing a read gives {plain} with lag_ms {lag}, and under max_lag = '{age - 1}s' {bounded}"
    return bounded == [("open",)], seen


with tempfile.TemporaryDirectory() as tmp:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{tmp}/ahead.so", "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{tmp}/ahead.so"
    with cluster(TOML, "--memory", "128") as (folder, sites):
        a = connect(sites["A"])
        sql(
            a,
            "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1, 'open')",
        )
        time.sleep(3)
        tidemark(folder, "fault", "partition", "A", "B").check_returncode()
        sql(a, "UPDATE berths SET state = 'closed' WHERE port = 'A'")
        closed = time.monotonic()
        time.sleep(30)
        restarted, other = [it for it in sites["B"]["nodes"] if it["name"] != status(folder, "B")["leader"]][:2]
        [tidemark(folder, "fault", it, restarted["name"]).check_returncode() for it in ("kill", "start")]
        (is_wrong, seen), (is_control_wrong, control) = read(restarted), read(other)
if is_control_wrong:
    not_staged(f"at a node that has not restarted, {control}")
verdict(is_wrong, f"at the restarted node, {seen}. At another, {control}")
