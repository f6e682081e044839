"""One damaged part of the newest base makes all later writes unrestorable, although an older base and every segment since are sound. Pruning then deletes those.

Class: loss
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose", within `keep`.
Cause: crates/archive/src/inventory.rs. `thread` takes only the newest base before the position, and `prune` deletes older bases and their
segments without reading the base that it keeps.
Right outcome: the position is restored from the older base, both before and after the next pruning.
"""

import glob
import tempfile
import time

from _limits import becomes, patiently, restored, said, saved_position
from defaults import cluster, connect, not_staged, sql, verdict


def run(damages):
    with (
        tempfile.TemporaryDirectory() as store,
        cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{store}"\nbase_every = "8s"\nkeep = "14s"\n') as (folder, sites),
    ):
        url, a = f"file://{store}", connect(sites["A"])

        def bases():
            return sorted(it for it in glob.glob(f"{store}/*/A/*/base/*") if "#" not in it)

        (
            sql(a, "CREATE TABLE t (port text, id integer, PRIMARY KEY (port, id))"),
            sql(a, "INSERT INTO t SELECT 'A', n FROM generate_series(1, 100) n"),
        )
        becomes(lambda: len(bases()) >= 1, 20), time.sleep(2)
        first = bases()[-1]
        becomes(lambda: bases()[-1] != first, 20) or not_staged("no second base")
        second = bases()[-1]
        time.sleep(5), sql(a, "INSERT INTO t VALUES ('A', 101)")
        at, written = saved_position(a, url), time.monotonic()
        if damages:
            with open(sorted(glob.glob(second.replace("/base/", "/rows/") + "*/*"))[0], "r+b") as part:
                part.seek(40), part.write(b"\xff" * 4)

        def rows():
            with restored(url, "--until", at) as (done, new):
                return patiently(new["A"], "SELECT count(*) FROM t")[0][0] if new else said(done)[-110:]

        before = rows()
        becomes(lambda: sum(it > second for it in bases()) >= 2, 30) or not_staged("no later bases")
        time.sleep(0.5)
        if time.monotonic() - written > 13:
            not_staged("the position is older than `keep` by now")
        return before, rows(), first in bases()


if (control := run(False))[:2] != (101, 101):
    not_staged(f"with no damage: {control}")
before, after, is_kept = run(True)
verdict(
    (before, after) != (101, 101),
    f"beside the sound base: {before}; after pruning: {after}; the sound base is still there: {is_kept}",
)
