"""After each base, a node holds the name of every object that any site has saved. A week has 600,000 for each site.

Class: crash
Promise: P64, a node keeps to its memory budget.
Cause: pruning listed the whole backup, as text and twice, although it needs only the segments up to the oldest position that is kept.
Right outcome: 200,000 more names take less than 20 MB.
"""

import glob
import os
import pathlib
import re

from _continuous import becomes, store
from defaults import cluster, not_staged, verdict


def peak_after_pruning():
    """A base begins only once the one before has been followed by its pruning."""
    for _ in range(3):
        newest = max(glob.glob(bases), default="")
        becomes(lambda newest=newest: max(glob.glob(bases), default="") > newest, 280) or not_staged("no base is saved")
    return int(re.search(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1000


with store() as (path, url):
    # Another site's segments, by their names. They are newer than all that could be pruned.
    (log := pathlib.Path(path, "../B", f"{1:016x}-0000-00000000", "log")).mkdir(parents=True)
    names = [f"{log}/{n + 1:016x}_{n:016x}_00000000_{2**60 + n:016x}-0000-00000000" for n in range(200_000)]
    for n, name in enumerate(names):
        os.link(names[n - 1], name) if n % 10_000 else open(name, "x").close()
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\nbase_every = "1s"\nkeep = "2s"\n') as (_, sites):
        bases, pid = f"{path}/*/A/*/base/*", sites["A"]["nodes"][0]["pid"]
        before = peak_after_pruning()
        os.rename(f"{path}/../B", f"{path}/{os.listdir(path)[0]}/B")
        after = peak_after_pruning()
verdict(after - before >= 20, f"the node's peak went from {before} MB to {after} MB")
