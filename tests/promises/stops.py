"""P1, P4, P201: under load, a node is told to stop just as another of its site fails, and a site of one node is paused, stopped and killed."""

import collections
import os
import random
import signal
import time
from pathlib import Path

from _limits import becomes
from common import cluster, is_alive, status, verdict
from ledger import TOML, Load, endpoints, fault, prepare, wait_for_voters

SECONDS = 70


def strike(name):
    nodes = endpoints(folder)[name]["nodes"]
    leading = status(folder, name)["leader"]
    random.shuffle(nodes), nodes.sort(key=lambda it: it["name"] != leading)
    struck = nodes[:2]
    signals = [signal.SIGTERM, random.choice([signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])]
    steps = list(zip(struck, random.sample(signals, 2), strict=False))
    for node, number in random.sample(steps, len(steps)):
        os.kill(node["pid"], number), time.sleep(random.choice([0, 0.01, 0.1]))
        counts[f"{number.name} among {len(nodes)}"] += 1
    time.sleep(random.uniform(0.2, 2.5))
    for node, number in steps:
        if number == signal.SIGSTOP:
            os.kill(node["pid"], signal.SIGCONT)
    for node in (node for node, number in steps if number != signal.SIGSTOP):
        wrong.extend([f"{node['name']} does not stop"] * (not becomes(lambda node=node: not is_alive(node), 30)))
        fault(folder, "start", node["name"])
    if not wait_for_voters(folder):
        wrong.append(f"{name} does not recover from {[(it['name'], number.name) for it, number in steps]}")


assert "C = 3\n" in TOML
with cluster(TOML.replace("C = 3\n", "C = 1\n", 1), "--memory", "128") as (folder, sites):
    prepare(sites)
    load, wrong, counts, end = Load(folder), [], collections.Counter(), time.time() + SECONDS
    while time.time() < end and not wrong:
        strike(random.choice("ABC")), time.sleep(0.7)
    load.stop()
    wrong += load.judge()
    wrong += [line for log in Path(folder, "logs").iterdir() for line in log.read_text().splitlines() if "panicked" in line]
verdict(wrong, f"{dict(counts)}; {load.summary()}; {wrong[:8]}")
