"""`[backup]` was added by `apply` to a deployed cluster. A node that restarts while the store is down drops the log that the backup needs.

Class: promise (saved history is lost)
Promise: docs/continuous-backups.md: if the store is down, "Nodes keep up to --log-kept-mib of their log, 512 by default, and catch up from that".
Cause: crates/server/src/backup.rs, Backup::start, holds the log only if the node's own FILE has [backup]. Otherwise that waits for the end of the
  saver's first step, which waits for the store.
Right outcome: the sale made during the outage can be restored, as it can if the file had [backup] from the start (the control).
"""

import os
import threading
import time

import _s3
from _deployed import Deployed, addresses
from _limits import becomes, check, said
from defaults import BIN, not_staged, verdict

is_up = threading.Event()


class Store(_s3.Store):
    def parse_request(self):
        is_up.wait()
        return super().parse_request()


def run(by_apply):
    url, toml = f"s3://made-up/{by_apply}", f"[sites]\nA = [{addresses(1)[0]}]\n"
    with_backup = toml + f'[backup]\nto = "{url}"\n'
    is_up.set()
    with Deployed(BIN, toml if by_apply else with_backup) as it:

        def write(text="sale"):
            return (
                it.ask("A", f"BEGIN; INSERT INTO t VALUES ('{text}'); COMMIT; SHOW tidemark.position") or not_staged(it.error)
            )[0][0]

        def is_saved(at, limit):
            return becomes(lambda: not check(url, "--until", at).returncode, limit)

        it.install("A-1"), it.ask("A", "CREATE TABLE t (body text)") or not_staged(it.error)
        if by_apply and (done := it.run("apply", it.file(with_backup))).returncode:
            not_staged(done.stdout)
        is_saved(write(), 30) or not_staged("nothing is saved")
        is_up.clear(), time.sleep(2)
        sale = write()
        it.stop("A-1"), it.start("A-1")
        for _ in range(150):
            write(os.urandom(1 << 19).hex())
        time.sleep(5)
        is_up.set(), time.sleep(1)
        becomes(lambda: is_saved(write(), 3), 60) or not_staged("saving does not resume")
        done = check(url, "--until", sale)
        return said(done) if done.returncode else None


_s3.serve(Store)
if control := run(False):
    not_staged(f"the control: {control}")
seen = run(True)
verdict(bool(seen), f"a sale in an outage of 150 MiB of log: {seen or 'restorable'}")
