"""When the backup's folder hangs, as a dead NFS mount does, `status` reports no trouble, and an `apply` of another `to` succeeds but saves nothing.

Class: hang
Promise: docs/continuous-backups.md: "`status` says when a backup is behind, and why", and "Put the section in the cluster file, and start the
cluster or `apply` it."
Cause: object_store has time limits only in its HTTP client. Its LocalFileSystem waits in open, write and fsync for as long as they take, which on a
hard NFS mount is until the server is back. crates/archive/src/bucket.rs blocks on those with no limit of its own. So the one thread of
crates/server/src/backup.rs, Backup::run, neither sets an error nor looks at the settings again, until the node is restarted. And
crates/tidemark/src/commands/status/troubles.rs, late_backups, goes only by that error, and not by how old `saved_through` is.
Here a named pipe in the place of `head` stands in for the mount, since its open does not return either. The control's folder gives errors instead.
Right outcome: `status` says that the backup is behind, and after the `apply` the site saves to the new place.
"""

import glob
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor

from _continuous import becomes
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def run(spoil):
    with (
        tempfile.TemporaryDirectory() as store,
        cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{store}/old"\n') as (folder, sites),
    ):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")
        becomes(lambda: glob.glob(f"{store}/old/*/A/head"), 60)
        [head] = glob.glob(f"{store}/old/*/A/head")
        spoil(f"{head}.new"), os.rename(f"{head}.new", head)
        becomes(lambda: "BACKUP" in tidemark(folder, "status").stdout, 45, pause=1)
        report = tidemark(folder, "status")
        open(f"{store}/next.toml", "w").write(f'[sites]\nA = 1\n[backup]\nto = "file://{store}/new"\n')
        applied = tidemark(folder, "apply", f"{store}/next.toml", "--timeout", "10").returncode
        sql(a, "INSERT INTO notes VALUES ('A', 1)")
        becomes(lambda: glob.glob(f"{store}/new/*/A/*/log/*"), 35)
        is_told, segments = "BACKUP" in report.stdout, len(glob.glob(f"{store}/new/*/A/*/log/*"))
        said = (
            "says that the backup is behind"
            if is_told
            else f"exits {report.returncode} and ends with {report.stdout.strip().splitlines()[-1]!r}"
        )
        return (
            is_told and segments > 0,
            f"status {said}; apply exits {applied}, and the new place has {segments} segments",
        )


control, hung = ThreadPoolExecutor().map(run, [lambda path: os.symlink("head", path), os.mkfifo])
if not control[0]:
    not_staged(f"with a folder that fails: {control[1]}")
verdict(not hung[0], f"with a folder that fails: {control[1]}. With one that hangs: {hung[1]}")
