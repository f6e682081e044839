#!/usr/bin/python3
"""B has handed over, and stops when A tells it of its removal. A is lost before that news reaches C, which then cannot retire A without B."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import BIN, cluster, not_staged, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 500 }\nB = { C = 10 }\n[copies.t]\nB = ["A", "C"]\nA = ["C"]\n'


def has_logged(site, text):
    return text in Path(sites[site]["nodes"][0]["log"]).read_text()


with cluster(TOML) as (folder, sites):
    command = subprocess.Popen([BIN, "retire", "B", "--heir", "A", "--yes", "--dir", folder])
    deadline = time.monotonic() + 60
    while not has_logged("A", "placement change=2") and time.monotonic() < deadline:
        time.sleep(0.005)
    # Long enough for B to call A again, and half the way to C.
    time.sleep(0.12)
    os.kill(sites["A"]["nodes"][0]["pid"], signal.SIGKILL)
    command.kill(), command.wait()
    time.sleep(4)
    if has_logged("C", "placement change=2") or not has_logged("A", "placement change=2"):
        not_staged("A was not alone in knowing of the removal")
    done = tidemark(folder, "retire", "A", "--heir", "C", "--yes", "--accept", "--timeout", "60")
    verdict(done.returncode, (done.stdout + done.stderr)[-200:].replace("\n", " "))
