"""Once a backup's first chain is pruned, a restore has lower versions than an earlier restore had.

Class: wrong
Promise: docs/continuous-backups.md: `_version` is "above every version of the old cluster and of earlier restores".
Cause: crates/archive/src/inventory.rs, `beginning`: the age counts from the oldest chain that is still there.
Right outcome: versions rise from restore to restore, as they do before the pruning, which is the control.
"""

import glob
import shutil
import time

from _continuous import await_saved, becomes, restored, said, store
from _limits import must, patiently, up
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\n[backup]\nto = "%s"\nbase_every = "2s"\nkeep = "8s"\n'


def write(site, who):
    patiently(site, f"INSERT INTO t VALUES ('A', '{who}')")
    sql(connection := connect(site), "UPDATE t SET who = who")
    return connection


def version():
    with restored(url) as (done, _, new):
        return patiently(new["A"], "SELECT _version FROM t WHERE who = 'first'")[0][0] if new else not_staged(said(done))


with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (port text, who text, PRIMARY KEY (port, who))")
    await_saved(url, write(sites["A"], "first")), time.sleep(40)
    must(folder, "down"), shutil.copytree(folder, copy := f"{folder}.copy")
    (chain,) = glob.glob(f"{path}/*/A/*/log")
    first, second = version(), version()
    # A rehearsal is the quickest way to a second chain. A gap begins one too.
    try:
        rehearsal = write(up(copy)["A"], "rehearsal")
        must(copy, "backup", "--resume"), await_saved(url, rehearsal)
    finally:
        tidemark(copy, "down")
    write(up(folder)["A"], "second"), must(folder, "backup", "--resume")
    becomes(lambda: not glob.glob(chain), 60) or not_staged("the first chain was not pruned")
    must(folder, "down")
    third = version()
first < second or not_staged(f"the control gave {first} and {second}")
verdict(third <= second, f"versions of three restores, in order: {first}, {second}, {third}")
