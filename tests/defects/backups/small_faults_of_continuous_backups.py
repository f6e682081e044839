"""Three faults that a reading found, each of a few lines.

Class: availability
Promise: docs/continuous-backups.md, on `--table`, `--without` and `keep`; docs/failures.md: a node repairs its disk from another's.
Right outcome: a table comes back while a port cannot save, a half-written object is pruned, and restored nodes share no file.
"""

import glob
import os

from _continuous import await_saved, becomes, restored, said, store, store_down_for
from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB.C = 2\n[backup]\nto = "%s"\nbase_every = "3s"\n'
faults = []

with store() as (path, url):
    with cluster(CLUSTER % url) as (folder, sites):
        sql(
            a := connect(sites["A"]),
            "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A')",
        )
        whole = await_saved(url, a)
        open(staged := glob.glob(f"{path}/*/A/*/log/*[0-9a-f][0-9a-f]")[0] + "#9", "x").close(), os.utime(staged, (0, 0))
        becomes(lambda: not os.path.exists(staged), 60) or faults.append("a half-written object stays")
        with store_down_for(path, "C"):
            sql(b := connect(sites["B"]), "INSERT INTO t VALUES ('B')"), await_saved(url, b, "--without", "C")
            done = tidemark(folder, "restore", url, "--without", "C", "--table", "t", "--as", "u")
        if done.returncode or patiently(sites["B"], "SELECT * FROM u WHERE port = 'B'") != [("B",)]:
            faults.append(said(done))
    with restored(url, "--until", whole) as (_, folder, sites):
        must(folder, "down")
        files = glob.glob(f"{folder}/nodes/A-*/**/*.sst", recursive=True)
        len({os.stat(it).st_ino for it in files}) == len(files) > 0 or faults.append("restored nodes share files")
verdict(faults, faults or "none shows")
