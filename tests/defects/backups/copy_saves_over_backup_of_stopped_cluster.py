"""An older copy of a cluster's folder is started while the real one is stopped. `restore` then gives the copy's rows.

Class: loss
Promise: docs/continuous-backups.md: a restore "has exactly the transactions up to one position".
Cause: `Saver::take_office` took a chain with entries that its log never had for a gap, and began a newer chain beside it.
Right outcome: that copy saves nothing and says why. After a copy that was up to date, the real cluster saves again by itself.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved, becomes, check, position, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET who = who")
    return connection


def rows_restored(is_older):
    with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
        copy = f"{folder}.copy"

        def await_outcome(cluster, at):
            def is_settled():
                return check(url).stdout.partition(" as of ")[2] > at or "is a copy" in said(tidemark(cluster, "status"))

            becomes(is_settled, 60) or not_staged(said(tidemark(cluster, "status")))

        sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, PRIMARY KEY (port, who))")
        await_saved(url, write(sites["A"], "first"))
        must(folder, "down"), shutil.copytree(folder, copy)
        if is_older:
            await_saved(url, write(up(folder)["A"], "second"))
            must(folder, "down")
        try:
            await_outcome(copy, position(write(up(copy)["A"], "rehearsal")))
        finally:
            tidemark(copy, "down")
        if not is_older:
            await_outcome(folder, position(write(up(folder)["A"], "second")))
        with restored(url) as (done, _, new):
            return patiently(new["A"], "SELECT who FROM t ORDER BY who") if new else said(done)


older, current = ThreadPoolExecutor().map(rows_restored, [True, False])
verdict(not older == current == [("first",), ("second",)], f"after an older copy: {older}; after a current one: {current}")
