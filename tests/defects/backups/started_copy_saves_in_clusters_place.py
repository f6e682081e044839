"""An up-to-date copy of a stopped cluster's folder is started for a rehearsal. `restore` then gives the rehearsal's rows.

Class: loss
Promise: docs/continuous-backups.md: a copy at another path or on another machine saves nothing until the operator says so.
Cause: a copy whose log went on from the backup was taken for the cluster.
Right outcome: the backup stays the real cluster's, also after the copy has restarted, and under a leader whose folder was behind.
After `backup --resume` it is the copy's.
"""

import shutil

from _continuous import await_saved, becomes, is_saved, position, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, status, tidemark, verdict

# The first of the survivors follows a leader that is killed, so A-3 would lead only by chance.
BEHIND = "A-2"


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET who = who")
    return connection


def is_led_by_laggard():
    leader = status(copy, "A").get("leader")
    if leader not in (None, BEHIND):
        must(copy, "fault", "kill", leader)
        becomes(lambda: status(copy, "A").get("leader") not in (None, leader), 30), must(copy, "fault", "start", leader)
    return leader == BEHIND


def rows():
    with restored(url) as (done, _, new):
        return [who for (who,) in patiently(new["A"], "SELECT who FROM t ORDER BY who")] if new else said(done)


with store() as (_, url), cluster(f'[sites]\nA = 3\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, PRIMARY KEY (port, who))")
    must(folder, "fault", "kill", BEHIND), await_saved(url, write(sites["A"], "first"))
    must(folder, "down"), shutil.copytree(folder, copy := f"{folder}.copy")
    try:
        for who in "rehearsal", "restarted":
            tidemark(copy, "down")
            at = position(write(up(copy)["A"], who))
            becomes(lambda at=at: "--resume" in said(tidemark(copy, "status")) or is_saved(url, at, limit=0), 60)
        becomes(is_led_by_laggard, 120) or not_staged(f"{BEHIND} never led")
        becomes(lambda: "--resume" in said(tidemark(copy, "status")) or is_saved(url, at, limit=0), 60)
        before = rows()
        tidemark(copy, "backup", "--resume"), is_saved(url, at, limit=60)
    finally:
        tidemark(copy, "down")
    after = rows()
verdict((before, after) != (["first"], ["first", "rehearsal", "restarted"]), f"a restore gave {before}, and then {after}")
