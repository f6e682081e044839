"""A copy of a cluster is started second, and is kept from the store. A restart of the real node then hands it the backup for good.

Class: loss
Promise: docs/continuous-backups.md: "Whichever starts second saves nothing while the other does"; after a restart "the next leader goes on".
Cause: crates/archive/src/saver.rs, take_office: the copy asks again at every step, and takes 2 s without a new segment for a gap.
Right outcome: the restore has the real rows.
"""

import glob
import shutil

from _continuous import await_saved, becomes, give_free_addresses, is_saved, position, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET who = who")
    return connection


with store() as (path, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):

    def await_refusal(*words):
        """Or until the copy has begun a chain."""

        def is_settled():
            return any(it in said(tidemark(copy, "status")) for it in words) or len(glob.glob(f"{path}/*/A/*/log")) > 1

        becomes(is_settled, 60) or not_staged(said(tidemark(copy, "status")))

    sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, PRIMARY KEY (port, who))")
    await_saved(url, write(sites["A"], "first"))
    must(folder, "down"), shutil.copytree(folder, copy := f"{folder}.copy")
    await_saved(url, write(real := up(folder)["A"], "second"))
    try:
        give_free_addresses(copy)
        write(up(copy)["A"], "rehearsal")
        await_refusal("goes on saving", "is a copy")
        must(folder, "fault", "kill", "A")
        await_refusal("is a copy")
        must(folder, "fault", "start", "A")
        is_saved(url, at := position(write(real, "third")))
    finally:
        tidemark(copy, "down")
    with restored(url, "--until", at) as (done, _, new):
        rows = patiently(new["A"], "SELECT who FROM t ORDER BY who") if new else said(done)
verdict(rows != [("first",), ("second",), ("third",)], f"a restore to the real cluster's position gave {rows}")
