"""`retire --lost` gives up a port that runs and answers the command, with its rows that have no copy, if a site that hears it
restarts just then: the only one with business there, one beside a cut link, or one whose handshake takes 4 s.

The fourth case, in which the only other site keeps pausing, has lost the row in the journal, but not here.

Class: loss
Promise: docs/lost-port.md: "A port that some site has heard within 3 s hands over with no loss instead." The README admits
this case.
Cause: crates/tidemark/src/commands/retire/mod.rs, `find_silent`, takes "no leader hears it" for silence, whoever was
listening. `preview.rs` then finds that the port's own leader answers, and only warns.
Right outcome: the heir has the row, or the command refuses and the port keeps it.
In the control nothing restarts or pauses.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

THREE = 'sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 20, C = 20 }, B = { C = 20 } }\ncopies.plans = { B = ["A"] }\n'
TWO = "sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\n"
READ = "SELECT k FROM notes WHERE port = 'B'"


def restart(folder):
    time.sleep(0.6)
    fault(folder, "kill", "A")
    time.sleep(3.2)
    fault(folder, "start", "A")


def restart_beside_cut(folder):
    fault(folder, "cut", "B", "C")
    restart(folder)
    time.sleep(3)
    fault(folder, "heal")


def slow_handshake(folder):
    fault(folder, "handshake", "B", "4000")
    fault(folder, "kill", "A")
    fault(folder, "start", "A")


def pauses(folder):
    for _ in range(8):
        fault(folder, "pause", "A")
        time.sleep(1.8)
        fault(folder, "resume", "A")


def is_lost(toml, trouble):
    with cluster(toml, "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
        patiently(
            sites["A"],
            "CREATE TABLE notes (port text, k int, PRIMARY KEY (port, k)); CREATE TABLE plans (port text, k int, PRIMARY KEY (port, k))",
        )
        if patiently(sites["B"], "INSERT INTO notes VALUES ('B', 1); INSERT INTO plans VALUES ('B', 1)") != 1:
            not_staged("there is no row")
        time.sleep(5)
        words = ["retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--timeout", "30"]
        first = pool.submit(tidemark, folder, *words)
        trouble(folder)
        done = first.result()
        if done.returncode:
            time.sleep(3)
            tidemark(folder, *words)
        return all(patiently(sites[it], READ, 4) != [(1,)] for it in "AB")


CASES = {
    "control": (THREE, lambda _: None),
    "a restart": (THREE, restart),
    "a restart beside a cut": (THREE.replace('["A"]', '["A", "C"]'), restart_beside_cut),
    "a slow handshake": (TWO, slow_handshake),
    "pauses": (TWO, pauses),
}
lost = [
    name for name, is_so in zip(CASES, ThreadPoolExecutor(5).map(lambda it: is_lost(*it), CASES.values()), strict=False) if is_so
]
if "control" in lost:
    not_staged("the control lost its row")
verdict(bool(lost), f"the running port's acknowledged row is gone after: {lost}")
