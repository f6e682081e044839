"""Under load, every node goes to the next release and back. Then both run side by side through faults, and the upgrade is finished."""

import itertools
import json
import random
import re
import sys
import time
import zlib
from pathlib import Path

from common import BIN, cluster, connect, sql, verdict
from ledger import TOML, Load, fault, prepare, strike
from programs import NODES, Programs

THIS, NEXT = BIN, sys.argv[1]
WAIT_MAX = 0.5


def identity(name):
    return next(Path(folder, "nodes", name).rglob("tidemark-identity"))


def marks():
    return {json.loads(identity(name).read_text().rpartition("\ncrc32")[0])["format"] for name in NODES}


def log(name):
    return "".join(path.read_text(errors="replace") for path in Path(folder).glob(f"logs/{name}.log"))


def counts(name):
    """Each time that the node has applied the new event, what the new field then was."""
    return [int(count) for count in re.findall(r"rehearsed count=(\d+)", log(name))]


def comes_true(condition):
    deadline = time.monotonic() + 30
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)
    return condition()


def longest_wait(site, began, ended):
    times = sorted(entry["at"] for entry in list(load.acked.values()) if entry["site"] == site and began < entry["at"] < ended)
    return max(later - earlier for earlier, later in itertools.pairwise([began, *times, ended]))


with cluster(TOML, "--memory", "128") as (folder, sites):
    prepare(sites)
    it = Programs(folder)
    expect, run, stop, start, install, wrong = it.expect, it.run, it.stop, it.start, it.install, it.wrong
    load, began = Load(folder), time.time()
    install(NEXT), install(THIS)
    ended = time.time()
    waits = {site: round(longest_wait(site, began, ended), 2) for site in "ABC"}
    expect(max(waits.values()) <= WAIT_MAX, "a port waited too long")

    install(NEXT, NODES[:4])
    code, text = run(NEXT, "upgrade")
    expect(code and "C-3 does not know format 14" in text, f"beside older nodes: {text}")
    expect("`tidemark upgrade` finishes it" in run(THIS, "status")[1], "status is silent about the upgrade")
    sql(connect(sites["B"]), "CREATE INDEX ON ledger (owner, seen)")
    for kind in "wipe", "pause", "cut", "kill-site":
        print(strike(folder, kinds=[kind]), flush=True)
        fault(folder, "kill", name := random.choice(NODES)), fault(folder, "wipe", name), start(name, NEXT)
    install(THIS, [name])
    expect(comes_true(lambda: marks() == {13}) and not any(map(counts, NODES)), "the new format was used too soon")

    install(NEXT)
    fault(folder, "kill", "C")
    code, text = run(NEXT, "upgrade")
    expect(code and "no answer from C-1" in text, f"with a port away: {text}")
    expect(run(NEXT, "upgrade", "--without", "C", "--dry-run")[1].startswith("The cluster is ready"), "it is not ready")
    code, text = run(NEXT, "upgrade", "--without", "C")
    expect(not code and "is now in format 14" in text, f"without that port: {text}")
    run(THIS, "fault", "start", "C")
    expect(comes_true(lambda: "upgrade this node" in log("C-1")), "the older program is not told why it is shut out")
    fault(folder, "kill", "C"), start("C", NEXT)
    expect(comes_true(lambda: marks() == {14} and all(map(counts, NODES))), "the new format is not used")
    expect("nothing to do" in run(NEXT, "upgrade")[1], "it is not over")

    stop("B-1"), run(THIS, "fault", "start", "B-1")
    expect(comes_true(lambda: "has data in format 14" in log("B-1")), "the older program took the folder")
    # As if power had failed before the folder was marked.
    text = identity("B-1").read_text().rpartition("\ncrc32")[0].replace('"format": 14', '"format": 13')
    identity("B-1").write_text(f"{text}\ncrc32 {zlib.crc32(text.encode()):08x}\n")
    run(THIS, "fault", "start", "B-1")
    expect(
        comes_true(lambda: re.search("has been upgraded to format 14|upgrade this node", log("B-1"))), "the older program went on"
    )
    fault(folder, "kill", "B-1"), start("B-1", NEXT)

    load.stop()
    wrong += load.judge()
    last = [max(counts(name), default=0) for name in NODES if name[0] == "B"]
    expect(max(last) - min(last) <= 1, f"the new field differs between members: {last}")
verdict(wrong, f"longest waits in seconds {waits}; {load.summary()}; {wrong[:8]}")
