"""A forwarded block's write, made under an advisory lock that was then lost and given to another session, commits if the block
unlocks before its COMMIT.

A session at B takes the cluster's lock, and begins a block that writes A's rows, of which B has no copy. B is cut off until a
session at A has had the lock and done the same job. After the heal the first unlocks, as in a `finally`, and commits. On rows
of which B has a copy it gets `55P03`.

Class: promise
Promise: docs/hot-rows.md: "If a node is silent for 15 s, others may take its sessions' locks. Such a session can then commit
no write (`55P03`) until it has released them all, nor one that it made before that." docs/forwarding.md: "all the rules hold",
and the keeper "checks at each commit that the lock is still held".
Cause: `conclude_lock_calls` (crates/session/src/locks.rs) keeps a lost lock for COMMIT to check only if
`Transaction::has_written`. That goes by the local snapshot, and `note_run_away` (crates/session/src/transaction/route.rs) does
not set it for writes that the owner has answered.
Right outcome: the COMMIT gets `55P03`, as the control's does, and the job has one run.
"""

import time

from defaults import attempt, cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[copies.copied]
A = ["B"]
[accepts_writes]
A = ["B"]
"""
LOCKS = {"copied": 1, "uncopied": 2}

with cluster(TOML, "--memory", "256") as (folder, sites):
    second, firsts = connect(sites["A"]), {table: connect(sites["B"]) for table in LOCKS}
    for table in LOCKS:
        sql(second, f"CREATE TABLE {table} (port text, worker text, PRIMARY KEY (port, worker))")
    time.sleep(1)
    for table, first in firsts.items():
        for statement in f"SELECT pg_advisory_lock({LOCKS[table]})", "BEGIN", f"INSERT INTO {table} VALUES ('A', 'first')":
            sql(first, statement)
    tidemark(folder, "fault", "partition", "B", "rest").check_returncode()
    deadline = time.monotonic() + 40
    for table, lock in LOCKS.items():
        while sql(second, f"SELECT pg_try_advisory_lock({lock})") != [(True,)]:
            if not (time.monotonic() < deadline):
                not_staged("the locks did not run out")
            time.sleep(0.5)
        sql(second, f"INSERT INTO {table} VALUES ('A', 'second')")
    tidemark(folder, "fault", "heal").check_returncode()
    seconds_until_write(sites["B"], "DELETE FROM uncopied WHERE port = 'A' AND worker = 'none'", 20)
    time.sleep(2)
    endings = {}
    for table, first in firsts.items():
        attempt(first, f"SELECT pg_advisory_unlock({LOCKS[table]})")
        endings[table] = attempt(first, "COMMIT")
    runs = {table: [worker for (worker,) in sql(second, f"SELECT worker FROM {table} WHERE port = 'A'")] for table in LOCKS}
    if runs["copied"] != ["second"]:
        not_staged(f"the control got {endings['copied']}, and left {runs['copied']}")
    verdict(
        "first" in runs["uncopied"],
        f"while the second session still held both locks, the first's COMMITs got {endings}, and the rows are {runs}",
    )
