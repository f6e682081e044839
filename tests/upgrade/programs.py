"""Replaces the programs of a cluster's nodes, one at a time, and notes what goes wrong."""

import os
import signal
import subprocess
import time

from common import is_alive
from ledger import endpoints, wait_for_voters

NODES = [f"{site}-{number}" for number in (1, 2, 3) for site in "ABC"]


class Programs:
    def __init__(self, folder):
        self.folder, self.wrong = folder, []

    def expect(self, condition, problem):
        if not condition:
            self.wrong.append(problem)

    def run(self, program, *words):
        done = subprocess.run([program, *words, "--dir", self.folder], capture_output=True, text=True, check=False)
        return done.returncode, done.stdout + done.stderr

    def stop(self, name):
        node = next(node for node in endpoints(self.folder)[name[0]]["nodes"] if node["name"] == name)
        os.kill(node["pid"], signal.SIGTERM)
        while is_alive(node):
            time.sleep(0.02)

    def start(self, name, program):
        self.run(program, "fault", "start", name)
        self.expect(wait_for_voters(self.folder), f"{name} does not vote")

    def install(self, program, names=NODES):
        for name in names:
            self.stop(name), self.start(name, program)
