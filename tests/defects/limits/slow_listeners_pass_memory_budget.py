"""Listeners that have stopped reading take a node far past its memory budget, since each keeps about half a megabyte of
notifications that nothing counts.

They need only a role that reads, and one transaction with 700 KB of notifications.

Class: promise
Promise: docs/sizing.md, a node of 1,280 MiB or more keeps its budget, but for the listed exceptions; "A terminal takes about
16 KiB". docs/queues.md, "Nothing is queued for a listener, so a slow one holds nobody up".
Cause: `Session::pass_notifications_on` (crates/session/src/session/listening.rs) decodes a whole page of the feed for each
listener, which is 256 KiB or more, copies it into `replies.output`, and keeps both while `flush_if_large` waits for the
socket, for up to 10 minutes. Neither is reserved from a pool before it is made, and the page never is.
Right outcome: the node stays within its budget, as it does with as many sessions that do not listen. It may end the slow
listeners' connections. It needs root, for a network namespace whose small socket buffers spare the kernel several gigabytes.
"""

import os
import re
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import cap_memory, cluster, connect, not_staged, sql, verdict

if sys.argv[1:] != ["inside"]:
    inside = (
        'ip link set lo up && sysctl -qw net.ipv4.tcp_wmem="4096 16384 32768" net.ipv4.tcp_rmem="4096 16384 32768" && exec "$@"'
    )
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", inside, "sh", sys.executable, "-B", __file__, "inside"])
BUDGET, SESSIONS = 1280, 4500
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def peak_after_notifying():
    """The most that the node has taken, in MiB, ten seconds after 700 KB of notifications."""
    sql(writer, "SELECT count(pg_notify('plans', g || repeat('x', 7000))) FROM generate_series(1, 100) g")
    time.sleep(10)
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{site['nodes'][0]['pid']}/status").read())[1]) >> 10


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET)) as (folder, sites):
    site = sites["A"]
    cap_memory(site["nodes"][0])
    writer = connect(site)
    sql(writer, "CREATE USER terminal PASSWORD 'secret' IN ROLE tidemark_reader")
    pool = ThreadPoolExecutor(32)
    terminals = list(pool.map(lambda _: connect(site, user="terminal", password="secret"), range(SESSIONS)))
    control = peak_after_notifying()
    if not (control < BUDGET):
        not_staged(f"the control took {control} MiB")
    list(pool.map(lambda terminal: sql(terminal, "LISTEN plans"), terminals))
    peak = peak_after_notifying()
    verdict(
        peak > 1.2 * BUDGET,
        f"on a budget of {BUDGET} MiB the node took {peak} MiB with {SESSIONS} listeners that do not read, and {control} MiB before they listened",
    )
