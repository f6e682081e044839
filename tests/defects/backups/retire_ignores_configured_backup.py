"""`retire --lost` drops an acknowledged write that the cluster file's own backup has saved.

Class: loss
Promise: docs/guarantees.md: "An acknowledged write is never lost or rolled back."
Cause: the command read a backup only if `--backup` was given at its first run.
Right outcome: the heir has the row. An older folder, and a store or a key that cannot be read, are refused before anything changes.
"""

import os
import tempfile
from pathlib import Path

from _continuous import await_saved, exchange, store
from _limits import must, patiently, said
from _lost import RETIRE
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB.C = 20\n[copies.notes]\nB = ["A"]
[backup]\nto = "%s"\nkey_file = "%s"\n"""

with store() as (path, url), tempfile.NamedTemporaryFile("w") as key:
    print(os.urandom(32).hex(), file=key, flush=True)
    with cluster(CLUSTER % (url, key.name), "--memory", "256") as (folder, sites):
        patiently(sites["B"], "CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id)); INSERT INTO notes VALUES ('B', 1)")
        must(folder, "backup", monday := f"{folder}/monday"), must(folder, "fault", "partition", "B", "rest")
        patiently(sites["B"], "INSERT INTO notes VALUES ('B', 2)") == 1 or not_staged("B takes no write while it is cut off")
        (
            sql(b := connect(sites["B"]), "SELECT FROM notes WHERE port = 'B'"),
            await_saved(url, b, "--without=A", "--without=C", "--key-file", key.name),
        )
        must(folder, "fault", "kill", "B")
        runs = [tidemark(folder, *RETIRE, "--backup", monday)]
        os.mkdir(bare := f"{path}.bare"), Path(empty := f"{path}.key").touch()
        for pair in (key.name, empty), (path, bare):
            exchange(*pair), runs.append(tidemark(folder, *RETIRE)), exchange(*pair)
        refusals = ["nothing has been changed" in said(it) and "--give-up-saved-writes" in said(it) for it in runs]
        tidemark(folder, *RETIRE), tidemark(folder, *RETIRE, "--accept")
        rows = patiently(sites["A"], "SET tidemark.max_lag = 0; SELECT id FROM notes WHERE port = 'B' ORDER BY id")
verdict(rows != [(1,), (2,)] or not all(refusals), f"the heir has {rows}, and the three bad runs were refused: {refusals}")
