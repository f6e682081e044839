"""If the small object `head` is damaged, a site that starts on empty disks saves over its backup: `restore` gives an empty cluster, and pruning deletes the real rows.

Class: loss
Promise: the program's own words, "this site has begun again on empty disks, and saves nothing over what it had"; docs/continuous-backups.md:
"A damaged or missing object is named".
Cause: `Job::head` (crates/archive/src/saver.rs) uses `value_if_sound`, so `take_office` takes a damaged head for no backup at all. It skips the
comparison of `founding`, without looking whether the site has chains.
Right outcome: as with a sound head, the emptied site saves nothing over the backup, and the rows can be restored.
"""

import glob
import os
import tempfile
import time

from _limits import must, patiently, restored, said, saved_position
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def run(damages):
    with (
        tempfile.TemporaryDirectory() as store,
        cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{store}"\nbase_every = "3s"\nkeep = "6s"\n') as (folder, sites),
    ):
        url, a = f"file://{store}", connect(sites["A"])
        (
            sql(a, "CREATE TABLE t (port text, id integer, PRIMARY KEY (port, id))"),
            sql(a, "INSERT INTO t SELECT 'A', n FROM generate_series(1, 100) n"),
        )
        at = saved_position(a, url)
        must(folder, "fault", "kill", "A"), must(folder, "fault", "wipe", "A")
        if damages:
            os.truncate(*glob.glob(f"{store}/*/A/head"), 0)
        must(folder, "fault", "start", "A"), time.sleep(16)
        is_well = "All is well" in tidemark(folder, "status").stdout
        tidemark(folder, "down")

        def rows(*options):
            with restored(url, *options) as (done, new):
                return patiently(new["A"], "SELECT count(*) FROM t") if new else said(done)[-160:]

        return rows(), rows("--until", at), is_well


if (control := run(False))[:2] != ([(100,)], [(100,)]):
    not_staged(f"with a sound head: {control}")
latest, then, is_well = run(True)
verdict(
    latest == "42P01" or then != [(100,)],
    f"counting the rows after a plain restore: {latest}; with --until: {then}; status said that all is well: {is_well}",
)
