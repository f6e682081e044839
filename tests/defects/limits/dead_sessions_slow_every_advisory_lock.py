"""Once about a thousand sessions hold an advisory lock each, `pg_try_advisory_xact_lock` of a key that nobody else wants takes
seconds, and that goes on after their node has died (by the code, for 25 minutes).

The site's rate of locks falls to a few dozen a second. Sessions with a temporary table count as holders, and slow `CREATE TEMP
TABLE` in the same way.

Class: promise
Promise: docs/hot-rows.md, "Taking or releasing one costs a commit", and "If a node is silent for 15 s, others may take its
sessions' locks". docs/limits.md lists the statements that may wait for over 2 s, and a try for a free lock is not among them.
The design has 30,000 terminals, and no limit on holders is stated.
Cause: `Claim::living_others` (crates/sql/src/advisory.rs) reads every holder's row and lease for each lock that is taken, and
all the deletions between them. From about a thousand holders on, that passes `serial_units_max`. Each claim is then a long
write (core/src/leader/commit/long.rs) that conflicts with every other claim and renewal, so they take the site in turn, with a
rest of four times as long after each. A dead session's row is deleted only if it is in the way, or after `100 * TERM`, which
is 1,500 s.
Right outcome: the tries are as quick as in the control, which has the same load before those sessions came.
"""

import random
import resource
import threading
import time

from defaults import attempt, cluster, connect_node, leader, not_staged, tidemark, verdict

HOLDERS, WORKERS, SECONDS = 1600, 150, 25
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def work(connection, key, end, seen):
    """Tries its own key once a second."""
    time.sleep(random.random())
    while (began := time.monotonic()) < end:
        answer = attempt(connection, f"SELECT pg_try_advisory_xact_lock({key})")
        seen.append((time.monotonic() - began, answer == [(True,)]))
        time.sleep(max(0, began + 1 - time.monotonic()))


def measure():
    """The 90th percentile and the longest time of a try, how many there were, and how many failed."""
    seen, end = [], time.monotonic() + SECONDS
    threads = [threading.Thread(target=work, args=(connection, 10**6 + k, end, seen)) for k, connection in enumerate(workers)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    times = sorted(took for took, _ in seen)
    return round(times[len(times) * 9 // 10], 3), round(times[-1], 3), len(seen), sum(not has_lock for _, has_lock in seen)


with cluster("[sites]\nA = 3\n", "--memory", "1280") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    doomed = next(node for node in site["nodes"] if node != leading)
    workers = [connect_node(site, leading) for _ in range(WORKERS)]
    # A slow machine, or a debug build, cannot serve so many even before any session has died.
    while ((control := measure())[0] >= 0.4 or control[3]) and len(workers) > WORKERS // 8:
        for _ in range(len(workers) // 2):
            workers.pop().close()
    if not (control[0] < 0.4 and not control[3]):
        not_staged(f"the control gave {control}")
    holders, deadline = [], time.monotonic() + 90
    while len(holders) < HOLDERS and time.monotonic() < deadline:
        holders.append(connect_node(site, doomed))
        attempt(holders[-1], f"SELECT pg_advisory_lock({len(holders)})")
    tidemark(folder, "fault", "kill", doomed["name"]).check_returncode()
    tidemark(folder, "fault", "start", doomed["name"]).check_returncode()
    time.sleep(25)
    after = measure()
    verdict(
        after[0] > (1.5 if len(workers) == WORKERS else 0.75) or after[3] > 0,
        f"(p90 s, longest s, tries, failures) of {len(workers)} workers were {control} at first, and {after} from 25 s after the death of {len(holders)} holders",
    )
