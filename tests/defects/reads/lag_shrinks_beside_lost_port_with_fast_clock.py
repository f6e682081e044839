"""Once a port whose clock is 8 s fast is cut off, the others understate their lag by an eighth, and `max_lag` passes an older view.

Class: wrong
Promise: "Reads continue from the local prefix, which reports how far behind it is." docs/failures.md:
"Lags allow for clocks that differ ... and so do `max_lag` and the WARNING". It excuses only three pings after a jump, and no clock jumps here.
Cause: `NetworkTime::follow_wall` in crates/core/src/network_time.rs. The sites' time follows the fastest clock. When that is no
longer heard, the time runs an eighth slow until it is back at the wall clock, which may be 10 s behind.
`View::answer` and `is_recent_enough` measure lags by it.
Right outcome: the lag is at least the age of the closing that the read lacks, and a smaller `max_lag` gets `55T02`.
The control has right clocks. It needs a C compiler, for a library that sets one port's wall clock ahead.
"""

import os
import subprocess
import tempfile
import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = 'sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\nreport_copies.berths = { A = ["B"] }\n'
READ = "SELECT state FROM berths WHERE port = 'A'"
SHIM = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int ahead;
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 1; i + 1 < count; i++) if (!strcmp(words[i], "--name") && words[i + 1][0] == 'A') ahead = AHEAD;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead;
    return result;
}
"""


def read_after_cut(ahead, tmp):
    shim = f"{tmp}/ahead{ahead}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD={ahead}", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = shim
    with cluster(TOML) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(
            a,
            "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1, 'open')",
        )
        time.sleep(3)
        tidemark(folder, "fault", "partition", "A", "B").check_returncode()
        sql(a, "UPDATE berths SET state = 'closed' WHERE port = 'A'")
        time.sleep(16)
        plain, lag = sql(b, READ), int(sql(b, "SHOW tidemark.lag_ms")[0][0])
        bounded = attempt(b, f"SET tidemark.max_lag = '15s'; {READ}")
        seen = f"16 s after the closing a read gives {plain} with lag_ms {lag}, and under max_lag = '15s' {bounded}"
        return lag < 16000 or bounded == [("open",)], seen


with tempfile.TemporaryDirectory() as tmp:
    (is_control_wrong, control), (is_wrong, seen) = read_after_cut(0, tmp), read_after_cut(8, tmp)
if is_control_wrong:
    not_staged(f"with right clocks, {control}")
verdict(is_wrong, f"with A's clock 8 s fast, {seen}. With right clocks, {control}")
