"""A store that is slower than the site's writes leaves the backup ever further behind, and `status` says "All is well".

Class: promise
Promise: docs/continuous-backups.md: "`status` says when a backup is behind, and why"; writes are saved "within about a second".
Cause: crates/tidemark/src/commands/status/troubles.rs, `late_backups`, looks only at `error` and `needs_base`, and never at `saved_through`.
Right outcome: `status` names the backup once it is 90 s behind. The control is a store that refuses, which it does report.
"""

import os
import time

import _s3
from _limits import becomes, check, saved_position
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


class Store(_s3.Store):
    bytes_per_second, is_full = 1e12, False

    def carry(self, count):
        time.sleep(count / self.bytes_per_second * (self.command == "PUT"))

    def do_PUT(self):
        if not self.is_full:
            return super().do_PUT()
        self.rfile.read(int(self.headers["Content-Length"])), self.answer(507)


_s3.serve(Store)
with cluster(f'[sites]\nA = 1\n[backup]\nto = "{(url := "s3://made-up/slow")}"\n') as (folder, sites):

    def is_well():
        return "The BACKUP of A is behind" not in tidemark(folder, "status").stdout

    sql(a := connect(sites["A"]), "CREATE TABLE t (body text)"), saved_position(a, url)
    Store.is_full = True
    becomes(lambda: not is_well(), 30) or not_staged("the control")
    Store.is_full = False
    sql(a, "INSERT INTO t VALUES ('')"), saved_position(a, url)
    becomes(is_well, 60) or not_staged("the backup stays behind")
    Store.bytes_per_second = 20_000
    for _ in range(16):
        sql(a, f"INSERT INTO t VALUES ('{os.urandom(1 << 19).hex()}')")
    at = sql(a, "SHOW tidemark.position")[0][0]
    is_reported = becomes(lambda: not is_well(), 90)
    check(url, "--until", at).returncode or not_staged("it has been saved")
verdict(not is_reported, f"a write is unsaved; `status` has said so within 90 s: {is_reported}")
