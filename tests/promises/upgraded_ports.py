"""P164: the trials of saved_ports.py, while the nodes go to the next release and back, and `upgrade` is cut short at random.

tests/upgrade/build makes that release. Each site restarts one node at a time, by SIGTERM or SIGKILL. In the end, running
`upgrade` again must finish it, and every node must use the new format, which none may have done before the first `upgrade`.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import threading
import time
from pathlib import Path

from common import BIN, is_alive
from lost_ports import SITES, main, options, start
from saved_ports import SavedTrial


class UpgradedTrial(SavedTrial):
    def __init__(self, seed):
        super().__init__(seed)
        self.program, self.installed, self.restarts = options.next, {}, 0
        self.hands, self.struck = {site: threading.Lock() for site in SITES}, set()
        self.last_return = self.began + random.Random(f"{seed} return").uniform(0, 15)

    def command(self, *words, **limit):
        if words[:2] != ("fault", "kill"):
            return super().command(*words, **limit)
        with self.hands[words[2]]:
            self.struck.add(words[2])
            return super().command(*words, **limit)

    def nodes(self, *sites):
        listed = json.loads(Path(self.folder, "endpoints.json").read_text())["sites"]
        return [node for site in sites if site in listed and site not in self.struck for node in listed[site]["nodes"]]

    def older(self, *sites):
        return [node for node in self.nodes(*sites) if self.installed.get(node["name"]) != options.next]

    def are_voting(self, site):
        with contextlib.suppress(ValueError):
            text = self.tidemark("status", "--json", "--dir", self.folder, is_noted=False)[1]
            nodes = json.JSONDecoder().raw_decode(text)[0]["sites"].get(site, {}).get("nodes", [])
            return all(node.get("voter") and node.get("serving") for node in nodes)

    def install(self, site, node, program, how=signal.SIGTERM):
        with contextlib.suppress(ProcessLookupError, TypeError):
            os.kill(node["pid"], how)
        while is_alive(node):
            time.sleep(0.02)
        with self.hands[site]:
            # The folder may be locked by another command.
            while self.nodes(site) and not self.tidemark("fault", "start", node["name"], "--dir", self.folder, by=program)[0]:
                time.sleep(0.2)
            self.installed[node["name"]], self.restarts = program, self.restarts + 1
        deadline = time.monotonic() + 30
        while self.nodes(site) and not self.are_voting(site) and time.monotonic() < deadline:
            time.sleep(0.2)

    def roll(self, site):
        dice = random.Random(f"{self.seed}{site} roll")
        while (may_return := time.monotonic() < self.last_return) or self.older(site):
            if nodes := self.nodes(site) if may_return else self.older(site):
                node = dice.choice(nodes)
                program = BIN if self.installed.get(node["name"]) == options.next else options.next
                self.install(site, node, program, dice.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
            time.sleep(dice.uniform(0, 6 / options.nodes**2))

    def in_new_format(self):
        return ["rehearsed count=" in Path(node["log"]).read_text() for node in self.nodes(*SITES)]

    def upgrade(self, limit=120):
        listed = self.in_force()["sites"]
        return self.command("upgrade", *(f"--without={site}" for site in list(self.lost) if site in listed), limit=limit)

    def roll_all(self):
        for thread in [start(self.roll, site) for site in SITES]:
            thread.join()
        if any(self.in_new_format()):
            self.wrong.append("the new format was used before `upgrade`")
        dice = random.Random(f"{self.seed} upgrade")
        while not self.stopping.wait(dice.uniform(0, 1)) and not self.upgrade(dice.choice([0.05, 0.2, 1, 5]) * dice.random())[0]:
            pass

    def operate(self):
        self.rolling = start(self.roll_all)
        super().operate()

    def read_everything(self):
        self.rolling.join()
        self.was_upgraded = any(self.in_new_format())
        has_ended, said = self.upgrade()
        deadline = time.monotonic() + 30
        while has_ended and not all(self.in_new_format()) and time.monotonic() < deadline:
            time.sleep(0.2)
        if not has_ended or not all(self.in_new_format()):
            self.wrong.append(f"the upgrade does not end: {said}")
        return super().read_everything()

    def judge(self, rows, columns):
        return super().judge(rows, columns) | {"restarts": self.restarts, "upgraded midway": int(self.was_upgraded)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--next", required=True, help="the next release's program")
    main(UpgradedTrial, parser)
