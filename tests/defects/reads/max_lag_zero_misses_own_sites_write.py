"""Under `max_lag = 0`, a follower's query misses a write that its own site has acknowledged, if another port's clock is 100 ms fast.

Class: wrong
Promise: docs/freshness.md: "`0` is the present, for which the site's leader confirms the reads as for a write". docs/failures.md:
"`max_lag = 0` and `tidemark.after` need no clock."
Cause: `Transaction::doubt` in crates/session/src/transaction/states/confirming.rs asks the leader only if the query has read a copy, and
`Run::note_copy_read` leaves out the site's own rows. So those go only by the follower's time (`View::is_recent_enough`), which trails
the leader's while any clock is ahead. A leader whose own clock is 9 ms fast is enough too. The read reports a lag of 0.
Right outcome: each read has the number that was just acknowledged, or gets `55T02`.
The control has right clocks. It needs a C compiler, for a library that sets one port's wall clock ahead.
"""

import os
import subprocess
import tempfile
import threading
import time

from defaults import attempt, cluster, connect, connect_node, leader, not_staged, sql, verdict

TOML = 'sites = { A = 3, B = 1 }\nlinks = { A = { B = 40 } }\nreport_copies.sailings = { B = ["A"] }\n'
SELL = "UPDATE sailings SET sold = sold + 1 WHERE port = 'A' AND k = {} RETURNING sold"
TRIES = 150
SHIM = """
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long ahead;
__attribute__((constructor)) static void begin(int count, char **words) {
    for (int i = 1; i + 1 < count; i++) if (!strcmp(words[i], "--name") && words[i + 1][0] == 'B') ahead = AHEAD * 1000000L;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    long nanoseconds = time->tv_nsec + (clock == CLOCK_REALTIME ? ahead : 0);
    time->tv_sec += nanoseconds / 1000000000, time->tv_nsec = nanoseconds % 1000000000;
    return result;
}
"""


def keep_selling(site, k, done):
    connection = connect(site)
    while not done.is_set():
        attempt(connection, SELL.format(k))


def stale_reads(ahead_ms, tmp):
    shim = f"{tmp}/ahead{ahead_ms}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD={ahead_ms}", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = shim
    with cluster(TOML) as (folder, sites):
        a, done, stale = sites["A"], threading.Event(), 0
        sql(connect(a), "CREATE TABLE sailings (port text, k int, sold int, PRIMARY KEY (port, k))")
        sql(connect(a), "INSERT INTO sailings SELECT 'A', k, 0 FROM generate_series(0, 3) k")
        leading = leader(folder, "A", a["nodes"])
        followers = [connect_node(a, node) for node in a["nodes"] if node != leading]
        others = [threading.Thread(target=keep_selling, args=(a, k, done), daemon=True) for k in (1, 2, 3)]
        for thread in others:
            thread.start()
        for follower in followers:
            sql(follower, "SET tidemark.max_lag = 0")
        time.sleep(1)
        for number in range(TRIES):
            writer, reader = followers if number % 2 else followers[::-1]
            sold = sql(writer, SELL.format(0))
            read = attempt(reader, "SELECT sold FROM sailings WHERE port = 'A' AND k = 0")
            stale += isinstance(read, list) and read < sold
        done.set()
        for thread in others:
            thread.join()
        return stale


with tempfile.TemporaryDirectory() as tmp:
    control, stale = stale_reads(0, tmp), stale_reads(100, tmp)
if control:
    not_staged(f"with right clocks, {control} reads were stale")
verdict(stale > 0, f"with B's clock 100 ms fast, {stale} of {TRIES} reads at A lacked a sale that A had acknowledged")
