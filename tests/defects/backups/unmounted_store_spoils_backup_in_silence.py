"""The backups' folder is unmounted for a few seconds. From then on nothing new can be restored, while `status` says "All is well".

Class: loss
Promise: docs/continuous-backups.md: if "the store is down", nodes "catch up" from their log, or else the site "saves a new base by itself";
  "`status` says when a backup is behind, and why"; a disaster costs `every`, one second.
Cause: crates/archive/src/bucket.rs `put` makes any missing folders, so segments go into the bare mount point, and are hidden when the share is back.
  saver.rs `lead` only asks every 5 s whether some `head` exists, and never whether its own chain's objects do. So after a short outage the chain has
  a hole until the next base, a day later. After one of over 5 s a new chain was begun in the mount point, and `save_segment` never writes its
  `file/DIGEST` again, so that even later bases cannot be restored.
  The script stands in for umount and mount by exchanging the folder with an empty one.
Right outcome: a write made after the store is back can soon be restored.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import check, exchange, is_saved, position, said, store
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[backup]\nto = "%s"\n'
CASES = [(0, ""), (1.2, ""), (9, ""), (9, 'base_every = "3s"')]


def fault(case):
    seconds, setting = case
    with store() as (path, url), cluster(CLUSTER % url + setting) as (folder, sites):
        a, other = connect(sites["A"]), f"{path}.other"
        os.mkdir(other)
        sql(a, "CREATE TABLE bookings (port text, n integer, PRIMARY KEY (port, n))")
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        if seconds:
            exchange(path, other)
            time.sleep(seconds)
            exchange(path, other)
        time.sleep(3)
        sql(a, "INSERT INTO bookings VALUES ('A', 1)")
        at = position(a)
        time.sleep(8)
        if is_saved(url, at, limit=25) or check(url).returncode == 0 and said(check(url)).split(" as of ")[1] > at:
            return None
        error = said(check(url)).split(": ", 2)[-1].replace(url, "URL")
        return f"away for {seconds} s {setting}: status says {said(tidemark(folder, 'status'))[:12]!r}, and restore {error!r}"


control, *found = ThreadPoolExecutor().map(fault, CASES)
if control:
    not_staged(control)
found = [it for it in found if it]
print(*found, sep="\n")
verdict(bool(found), f"in {len(found)} of {len(CASES) - 1} cases a write cannot be restored 30 s after the store came back")
