"""One damaged part of the newest base makes all later writes unrestorable, although an older base and every segment since are sound. Pruning then deletes those.

Class: loss
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose", within `keep`.
Cause: crates/archive/src/inventory.rs. `thread` takes only the newest base before the position, and `prune` deletes older bases and their
segments without reading the base that it keeps.
Right outcome: the position is restored from the older base, both before and after the next pruning.
"""

import glob
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved, becomes, check, restored, said, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "%s"\nevery = "200ms"\nbase_every = "1s"\nkeep = "10s"\n'
COUNT = "SELECT count(*) FROM t WHERE port = '%s'"


def run(kind):
    """Damages that kind of object in the base from which each site's last point would be restored."""
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):

        def bases(site):
            return sorted(it for it in glob.glob(f"{path}/*/{site}/*/base/*") if "#" not in it)

        def usable(site):
            end = check(url).stdout.partition(" as of ")[2]
            return [it for it in bases(site) if written < it.rpartition("/")[2].partition("_")[0] < end]

        def rows():
            with restored(url) as (done, _, new):
                return [patiently(new[site], COUNT % site) for site in "AB"] if new else [said(done)[-110:]]

        sql(a := connect(sites["A"]), "CREATE TABLE t (port text, id integer, PRIMARY KEY (port, id))")
        written = await_saved(url, a)
        for site in "AB":
            sql(own := connect(sites[site]), f"INSERT INTO t SELECT '{site}', n FROM generate_series(1, 100) n")
            written = max(written, await_saved(url, own))
        becomes(lambda: all(len(usable(site)) >= 2 for site in "AB"), 60) or not_staged("no second base")
        must(folder, "fault", "kill", "A", "B")
        for base in [usable(site)[-1] for site in "AB"]:
            with open(base if kind == "base" else base.replace("/base/", "/rows/") + "/00000000", "r+b") as file:
                file.seek(12), file.write(b"damage")
        before, seen = rows(), set(bases("A"))
        # While B is away its last point must be kept, however often A prunes.
        must(folder, "fault", "start", "A")
        enough = len(seen) + 14
        becomes(lambda: seen.update(bases("A")) or len(seen) >= enough, 120) or not_staged("no later bases")
        after = rows()
        done = tidemark(folder, "retire", "B", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
        return [*before, *after, said(done)[-110:] if done.returncode else patiently(sites["A"], COUNT % "B")]


part, manifest = ThreadPoolExecutor().map(run, ["rows", "base"])
verdict(
    not part == manifest == [[(100,)]] * 5,
    f"at once, after pruning and at an heir, with a damaged part: {part}; with a damaged manifest: {manifest}",
)
