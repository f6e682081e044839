"""A port that has left a group has a gap in its backup. Its new base does not close the gap: nothing later can be restored, while `status` says "All is well".

Class: loss
Promise: docs/continuous-backups.md: after a gap "the site saves a new base by itself, and positions in between cannot be restored", so later ones
  can; "`status` says when a backup is behind".
Cause: crates/archive/src/inventory.rs `cover_former_owners` uses a base of a former member only if a member of the group has a base under a placement
  at least as new, and otherwise wants an older base of the same chain. After a gap there is none. saver.rs `tend_base` does not make the members
  save a base, so the whole cluster cannot be restored until their next, up to `base_every` (a day) later.
Right outcome: a write made after the new base can soon be restored.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply, becomes, check, is_saved, outlast_log, position, said, store, store_down_for
from defaults import attempt, cluster, connect, not_staged, restart_with, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = %s\n[backup]\nto = "%s"\n'


def fault(leaves):
    with store() as (path, url), cluster(CLUSTER % ('["A", "B"]', url)) as (folder, sites):
        node = sites["A"]["nodes"][0]
        restart_with(folder, sites["A"], node, "--log-kept-mib", "1")
        a = connect(sites["A"])
        becomes(lambda: attempt(a, "CREATE TABLE notes (port text, n integer, body text, PRIMARY KEY (port, n))") == -1, 20)
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        time.sleep(2)
        if leaves:
            apply(folder, CLUSTER % ('["B"]', url)).check_returncode()
        with store_down_for(path, "A"):
            sql(a, "INSERT INTO notes VALUES ('A', 0)")
            outlast_log(folder, "A", a, "UPDATE notes SET body = '{}' WHERE port = 'A'")
        if not becomes(lambda: "saved a base" in open(node["log"]).read().partition("has a gap")[2], 30):
            not_staged("there was no gap, or no base after it")
        time.sleep(2)
        sql(a, "INSERT INTO notes VALUES ('A', -1, 'after the new base')")
        if not is_saved(url, position(a), limit=20):
            return f"status says {said(tidemark(folder, 'status'))[:12]!r}, and restore says {said(check(url))!r}"


control, found = ThreadPoolExecutor().map(fault, [False, True])
if control:
    not_staged(f"with no change of the group: {control}")
verdict(bool(found), found or "the new base has closed the gap")
