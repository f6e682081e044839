"""The store loses an object while a site is stopped. The site then reports all as saved, but nothing can be restored until its next base, a day later.

Class: loss
Promise: docs/continuous-backups.md: "`status` says when a backup is behind, and why", and a site closes a gap by itself.
Cause: `Saver::lead` went by the last segment and the last base's manifest, and a restore by all that lies between them.
Right outcome: a write that `status` calls saved can be restored.
"""

import glob
import os

from _continuous import await_saved, becomes, check, position, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, status, verdict

with store() as (path, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE TABLE t (port text, n integer, PRIMARY KEY (port, n))")
    await_saved(url, a)

    def head():
        return [open(name, "rb").read() for name in glob.glob(f"{path}/*/A/head")]

    becomes(head, 60)
    first = head()
    becomes(lambda: head() != first, 60) or not_staged("`head` has not moved")
    must(folder, "down")
    os.remove(min(glob.glob(f"{path}/*/A/*/log/*")))
    patiently(up(folder)["A"], "INSERT INTO t VALUES ('A', 1)")
    sql(a := connect(sites["A"]), "INSERT INTO t VALUES ('A', 2)")
    tick = int(position(a).split("-")[0], 16)

    def saved_through():
        return (status(folder, "A")["nodes"][0].get("backup") or {}).get("saved_through") or 0

    is_called_saved, checked = becomes(lambda: saved_through() > tick, 90), check(url)
verdict(not is_called_saved or checked.returncode, f"status calls the write saved: {is_called_saved}; {said(checked)}")
