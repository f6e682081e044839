"""When a node dies with thousands of workers that have each claimed one job, many of those jobs stay claimed for far longer than
15 s.

Class: promise
Promise: docs/queues.md, the claims "of a node that dies, or is paused or cut off, expire after 10 to 15 s".
Cause: `expire_claims` (crates/front/src/claim_expiry.rs) commits one transaction for each claimant and awaits it before the
next, and every node takes them in the same order. So about 350 expire in a second.
Right outcome: all the jobs are free 20 s after the kill, as the control's hundred are.
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import cluster, connect_node, leader, not_staged, sql, tidemark, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def claim(job):
    worker = connect_node(site, doomed)
    sql(worker, "BEGIN")
    sql(worker, f"SELECT id FROM jobs WHERE id = {job} FOR UPDATE SKIP LOCKED")
    return worker


def still_claimed(count):
    """How many of so many workers' jobs are not free 20 s after their node is killed."""
    workers = list(ThreadPoolExecutor(16).map(claim, range(count)))
    tidemark(folder, "fault", "kill", doomed["name"]).check_returncode()
    time.sleep(20)
    free = sql(connection, f"SELECT count(*) FROM (SELECT id FROM jobs WHERE id < {count} FOR UPDATE SKIP LOCKED) free")[0][0]
    [worker.close() for worker in workers]
    tidemark(folder, "fault", "start", doomed["name"]).check_returncode()
    return count - free


with cluster("[sites]\nA = 3\n", "--memory", "1280") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    doomed, connection = next(node for node in site["nodes"] if node != leading), connect_node(site, leading)
    sql(connection, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(0, 7999)")
    if control := still_claimed(100):
        not_staged(f"{control} of the control's jobs stayed claimed")
    left = still_claimed(8000)
    verdict(left > 0, f"20 s after their node died, {left} of 8,000 workers' jobs were still claimed, and none of 100")
