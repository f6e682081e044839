"""An older copy is refused at first, but saves over the real cluster's backup once its log is trimmed and it restarts.

Class: loss
Promise: docs/continuous-backups.md: "Nor does a copy that lacks saved writes" save.
Cause: crates/archive/src/saver.rs, `take_office`: `forked_chain` is only in memory, and is found only while the log has the chain's last entry.
Right outcome: `restore` gives the real rows, as it does before the restart, which is the control.
"""

import os
import shutil

from _continuous import await_saved, becomes, check, position, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, status, tidemark, verdict


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET pad = ''")
    return connection


def rows():
    with restored(url) as (done, _, new):
        return patiently(new["A"], "SELECT who FROM t ORDER BY who") if new else said(done)


def has_trimmed():
    for _ in range(40):
        sql(a, f"UPDATE t SET pad = '{os.urandom(250_000).hex()}' WHERE who = 'copy'")
    return status(copy, "A")["nodes"][0]["log_first"] > last + 1


with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, pad text, PRIMARY KEY (port, who))")
    await_saved(url, write(sites["A"], "first"))
    must(folder, "down"), shutil.copytree(folder, copy := f"{folder}.copy")
    await_saved(url, write(up(folder)["A"], "second")), must(folder, "down")
    try:
        a = write(up(copy)["A"], "copy")
        becomes(lambda: "is a copy" in said(tidemark(copy, "status")), 60) or not_staged("the copy was not refused")
        last = status(copy, "A")["nodes"][0]["log_last"]
        becomes(has_trimmed, 150, 0) or not_staged("the log was not trimmed")
        before = rows()
        must(copy, "down")
        at = position(write(up(copy)["A"], "copy again"))
        becomes(lambda: check(url).stdout.partition(" as of ")[2] > at, 25)
    finally:
        tidemark(copy, "down")
    after = rows()
verdict(not before == after == [("first",), ("second",)], f"restored before the copy's restart: {before}; after it: {after}")
