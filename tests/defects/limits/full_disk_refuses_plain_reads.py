"""A node whose disk has filled refuses every plain read with `55T02`, from about five seconds after its store has stopped taking
rows.

Class: promise
Promise: docs/freshness.md, a read "waits for nobody", is within its reported lag, and warns beyond 2 s. with a full disk a
node "refuses its own clients' writes with `53100`" (docs/runbook-disks.md), and one whose store stands still has reads that
"grow old, and say so". The error itself says that "a read-only transaction without tidemark.max_lag, tidemark.after or
tidemark.at can read the older rows".
Cause: `Replica::seal` (crates/core/src/replica.rs) hands each new retention to `Readers::retain` when its batch is made, and
not when it is stored. The log still has room in its preallocated segment, so the node goes on applying while the store takes
nothing. After 5 s the horizon has passed the last published view, although no version has been collected. `View::accept`
(read/attempt.rs) then finds `is_kept` false for every read, waits 2 s and refuses.
Right outcome: the reads are answered, with a WARNING once they are old, as those of the other follower are. It needs root, for
a tmpfs.
"""

import contextlib
import os
import shutil
import subprocess
import time

from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict

with cluster("[sites]\nA = 3\n", "--memory", "1280") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    full, control = (node for node in site["nodes"] if node != leading)
    command = open(f"/proc/{full['pid']}/cmdline").read().split("\0")
    disk = command[command.index("--data-dir") + 1]
    tidemark(folder, "fault", "kill", full["name"]).check_returncode()
    os.rename(disk, disk + ".old")
    os.mkdir(disk)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", disk]).returncode:
        not_staged("cannot mount a tmpfs")
    try:
        shutil.copytree(disk + ".old", disk, dirs_exist_ok=True)
        shutil.rmtree(disk + ".old")
        tidemark(folder, "fault", "start", full["name"]).check_returncode()
        readers = {"full": connect_node(site, full), "control": connect_node(site, control)}
        writer = connect_node(site, leading)
        sql(
            writer,
            "CREATE TABLE slots (k int PRIMARY KEY, sold int); INSERT INTO slots SELECT g, 0 FROM generate_series(1, 50000) g",
        )
        time.sleep(1)
        ballast = os.open(f"{disk}/ballast", os.O_CREAT | os.O_WRONLY)
        seen, began, old_since = {name: [] for name in readers}, time.monotonic(), None
        # The store meets the full disk at its next flush, which is at most 30 s away.
        while time.monotonic() < (old_since + 20 if old_since else began + 90):
            free = os.statvfs(disk)
            with contextlib.suppress(OSError):
                os.posix_fallocate(ballast, os.fstat(ballast).st_size, free.f_bavail * free.f_frsize)
            attempt(writer, "UPDATE slots SET sold = sold + 1 WHERE k = 1")
            for name, reader in readers.items():
                answer = attempt(reader, "SELECT sold FROM slots WHERE k = 2")
                seen[name].append("rows" if answer == [(0,)] else answer)
            if not old_since and (readers["full"].notices or seen["full"][-1] != "rows"):
                old_since = time.monotonic()
            time.sleep(0.25)
        write = attempt(readers["full"], "UPDATE slots SET sold = 1 WHERE k = 3")
        os.close(ballast)
    finally:
        tidemark(folder, "fault", "kill", full["name"])
        subprocess.run(["umount", "-l", disk])
    if set(seen["control"]) != {"rows"}:
        not_staged(f"the control got {set(seen['control'])}")
    refused = [answer for answer in seen["full"] if answer != "rows"]
    refused or write == "53100" or not_staged(f"a write at the full node got {write}")
    verdict(
        bool(refused),
        f"the full node refused {len(refused)} plain reads {set(refused) or ''} and its last five gave {seen['full'][-5:]}; the other follower answered all {len(seen['control'])}",
    )
