"""A site that has never written a row stops for good with "has later data" if its disk goes back across an `apply` or another
port's retirement, and is told to retire itself as lost.

Class: crash
Promise: docs/guarantees.md: the promises hold while nodes "restart on old or empty disks". docs/failures.md: a site stops only
so as not to "go on without" a committed write. This one has lost none, and with no change of placement in between it catches
up by itself.
Cause: a change of placement puts records with no rows into each site's streams. crates/core/src/leader/streams/sender.rs,
`settle_doubt`, takes any record that a holder has and the site lacks for lost data.
Right outcome: the site catches up, and its next write reaches the others. One that has lost a write, even with no holder, still stops.
In the control there is no change between the copy of the disk and its return.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply, sites_of
from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[groups]\nG = ["A", "B"]\n'
EXACT = "SET tidemark.max_lag = 0; SELECT k FROM notes WHERE port = 'G' ORDER BY k"
CHANGES = {
    "control": lambda folder: None,
    "apply": lambda folder: apply(folder, TOML + '[copies.notes]\nB = ["C"]\n').check_returncode(),
    "retire": lambda folder: (fault(folder, "kill", "C"), take_over(folder, "C", "B")),
    "twice": lambda folder: [apply(folder, TOML + f'[copies.notes]\n{it} = ["C"]\n').check_returncode() for it in "AG"],
    "write": lambda folder: (patiently(sites_of(folder)["A"], "INSERT INTO notes VALUES ('A', 9)"), CHANGES["apply"](folder)),
}


def comes_back(change):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        node, old = sites["A"]["nodes"][0], f"{folder}/../old"
        patiently(sites["B"], "CREATE TABLE notes (port text, k int, PRIMARY KEY (port, k)); INSERT INTO notes VALUES ('G', 1)")
        time.sleep(2)
        fault(folder, "kill", "A")
        shutil.copytree(node["data_dir"], old)
        fault(folder, "start", "A")
        if patiently(sites["A"], "SET tidemark.max_lag = 0; SELECT k FROM notes WHERE port = 'G'") != [(1,)]:
            not_staged("A has not restarted")
        change(folder)
        time.sleep(2)
        fault(folder, "kill", "A")
        shutil.rmtree(node["data_dir"])
        shutil.move(old, node["data_dir"])
        tidemark(folder, "fault", "start", "A")
        time.sleep(5)
        written = patiently(sites["A"], "INSERT INTO notes VALUES ('A', 1), ('G', 2) ON CONFLICT DO NOTHING", 20)
        if written in (0, 2) and (rows := patiently(sites["B"], EXACT)) != [(1,), (2,)]:
            return f"leaves its holder with {rows}"
        return (
            "serves"
            if written in (0, 2)
            else "stops with 'has later data'"
            if "has later data" in open(node["log"]).read()
            else f"gives {written}"
        )


seen = dict(zip(CHANGES, ThreadPoolExecutor().map(comes_back, CHANGES.values()), strict=False))
if seen["control"] != "serves":
    not_staged(f"the control {seen['control']}")
right = dict.fromkeys(CHANGES, "serves") | {"write": "stops with 'has later data'"}
verdict(seen != right, f"back on its old disk, the site: {seen}")
