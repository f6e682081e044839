"""Under load, every node goes to the next release and back. Then both run side by side through faults, and the upgrade is finished."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

from common import BIN, cluster, connect, is_alive, sql, verdict
from ledger import TOML, Load, endpoints, fault, prepare, strike, wait_for_voters

THIS, NEXT = BIN, sys.argv[1]
NODES = [f"{site}-{number}" for number in (1, 2, 3) for site in "ABC"]
WAIT_MAX = 0.5
wrong = []


def expect(condition, problem):
    if not condition:
        wrong.append(problem)


def run(program, *words):
    done = subprocess.run([program, *words, "--dir", folder], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


def stop(name):
    node = next(node for node in endpoints(folder)[name[0]]["nodes"] if node["name"] == name)
    os.kill(node["pid"], signal.SIGTERM)
    while is_alive(node):
        time.sleep(0.02)


def start(name, program):
    run(program, "fault", "start", name)
    expect(wait_for_voters(folder), f"{name} does not vote")


def install(program, names=NODES):
    for name in names:
        stop(name), start(name, program)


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
    load, began = Load(folder), time.time()
    install(NEXT), install(THIS)
    ended = time.time()
    waits = {site: round(longest_wait(site, began, ended), 2) for site in "ABC"}
    expect(max(waits.values()) <= WAIT_MAX, "a port waited too long")

    install(NEXT, NODES[:4])
    code, text = run(NEXT, "upgrade")
    expect(code and "C-3 does not know format 12" in text, f"beside older nodes: {text}")
    expect("`tidemark upgrade` finishes it" in run(THIS, "status")[1], "status is silent about the upgrade")
    sql(connect(sites["B"]), "CREATE INDEX ON ledger (owner, seen)")
    for kind in "wipe", "pause", "cut", "kill-site":
        print(strike(folder, kinds=[kind]), flush=True)
        fault(folder, "kill", name := random.choice(NODES)), fault(folder, "wipe", name), start(name, NEXT)
    install(THIS, [name])
    expect(comes_true(lambda: marks() == {11}) and not any(map(counts, NODES)), "the new format was used too soon")

    install(NEXT)
    fault(folder, "kill", "C")
    code, text = run(NEXT, "upgrade")
    expect(code and "no answer from C-1" in text, f"with a port away: {text}")
    expect(run(NEXT, "upgrade", "--without", "C", "--dry-run")[1].startswith("The cluster is ready"), "it is not ready")
    code, text = run(NEXT, "upgrade", "--without", "C")
    expect(not code and "is now in format 12" in text, f"without that port: {text}")
    run(THIS, "fault", "start", "C")
    expect(comes_true(lambda: "upgrade this node" in log("C-1")), "the older program is not told why it is shut out")
    fault(folder, "kill", "C"), start("C", NEXT)
    expect(comes_true(lambda: marks() == {12} and all(map(counts, NODES))), "the new format is not used")
    expect("nothing to do" in run(NEXT, "upgrade")[1], "it is not over")

    stop("B-1"), run(THIS, "fault", "start", "B-1")
    expect(comes_true(lambda: "has data in format 12" in log("B-1")), "the older program took the folder")
    # As if power had failed before the folder was marked.
    text = identity("B-1").read_text().rpartition("\ncrc32")[0].replace('"format": 12', '"format": 11')
    identity("B-1").write_text(f"{text}\ncrc32 {zlib.crc32(text.encode()):08x}\n")
    run(THIS, "fault", "start", "B-1")
    expect(
        comes_true(lambda: re.search("has been upgraded to format 12|upgrade this node", log("B-1"))), "the older program went on"
    )
    fault(folder, "kill", "B-1"), start("B-1", NEXT)

    load.stop()
    wrong += load.judge()
    last = [max(counts(name), default=0) for name in NODES if name[0] == "B"]
    expect(max(last) - min(last) <= 1, f"the new field differs between members: {last}")
verdict(wrong, f"longest waits in seconds {waits}; {load.summary()}; {wrong[:8]}")
