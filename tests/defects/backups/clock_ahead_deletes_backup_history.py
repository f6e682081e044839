"""One start with the wall clock a month ahead deletes the backup's history within seconds: points that are half a minute old are gone, with keep = "7d".

Class: loss
Promise: docs/continuous-backups.md: `keep` is "How far back a restore can go." docs/runbook-slow.md, of a wrong clock: "No write is at risk".
docs/failures.md lists what a wrong clock costs, and backups are not there.
Cause: crates/archive/src/saver.rs, tend_base and save_base, measure `base_every` and `keep` in positions' ticks, which follow the operating system's
wall clock at a start, however far it has jumped. So a base is due at once, and Inventory::prune takes all but the last base before the jump, and
their segments, for older than `keep`. With the defaults that is six of the seven days. Every site's time follows, so every site does it.
Right outcome: nothing is deleted that the store's own dates, or the count of bases since, show to be younger than `keep`.
"""

import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += AHEAD;
    return result;
}
"""


def restart(folder, ahead=0):
    """Stops the cluster, and starts it with wall clocks that are so many seconds ahead."""
    tidemark(folder, "down").check_returncode()
    shim = f"{folder}/../ahead{ahead}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD={ahead}", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    tidemark(folder, "up", "--detach", "--stop-with", str(os.getpid()), env=os.environ | {"LD_PRELOAD": shim}).check_returncode()


def run(ahead):
    with tempfile.TemporaryDirectory() as tmp:

        def check():
            return subprocess.run(
                [BIN, "restore", f"file://{tmp}", "--check", "--until", position], capture_output=True, text=True
            )

        with cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{tmp}"\nbase_every = "3s"\nkeep = "7d"\n') as (folder, sites):
            a = connect(sites["A"])
            sql(a, "CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO bookings VALUES ('A', 1)")
            position = sql(a, "SHOW tidemark.position")[0][0]
            sql(a, "DELETE FROM bookings WHERE port = 'A'")
            time.sleep(15)
            could = check().returncode == 0
            restart(folder, ahead), time.sleep(10)
        after = check()
        return could, after.returncode == 0, after.stderr.strip().split(": ")[-1] or "it can be restored"


control, jumped = ThreadPoolExecutor().map(run, [0, 30 * 86400])
if not (control[0] and control[1] and jumped[0]):
    not_staged(f"{control}, {jumped}")
verdict(
    not jumped[1],
    f"the point before a DELETE, after a restart with right clocks: {control[2]}; after 10 s with the clock 30 days ahead: {jumped[2]}",
)
