#!/usr/bin/python3
"""B is lost, and C has the furthest copy of its group's rows. A's copy is emptied to be filled from C, which is then lost too.

A's own acknowledged row is gone, although A never failed. `retire` says so. Correct: A's copy stays until its replacement is whole.
"""

import subprocess
import time

from common import BIN, attempt, cluster, connect, failed, not_staged, seconds_until_write, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[groups]\nG = ["A", "B"]
[copies.notes]\nG = ["C"]\n[settings]\norder = ["B", "A", "C"]\n"""
IDS = "SELECT id FROM notes WHERE owner = 'G' ORDER BY id"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.02)


def step():
    change = status(folder, "A")["nodes"][0].get("placement", {}).get("change") or {}
    return change.get("number"), change.get("stage")


with cluster(TOML, "--memory", "128") as (folder, sites):
    create = "CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id))"
    await_true(lambda: not isinstance(attempt(connect(sites["A"]), create), str), "the table was not made")
    seconds_until_write(sites["A"], "INSERT INTO notes VALUES ('G', 1)", 30) is not None or not_staged("A cannot write")
    tidemark(folder, "fault", "partition", "A", "B", check=True)
    seconds_until_write(sites["B"], "INSERT INTO notes VALUES ('G', 2)", 30) is not None or not_staged("B cannot write")
    time.sleep(1)
    tidemark(folder, "fault", "kill", "B", check=True)
    time.sleep(1)
    tidemark(folder, "fault", "heal", check=True)
    tidemark(folder, "fault", "slow", "C", "400", check=True)
    retire = subprocess.Popen(
        [BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--dir", folder],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        await_true(lambda: step() == (2, "clear"), "the gathering did not get to its clearing")
        tidemark(folder, "fault", "kill", "C", check=True)
    finally:
        retire.kill()
        retire.wait()
    second = tidemark(folder, "retire", "C", "--heir", "A", "--yes", "--accept", "--timeout", "60")
    second.returncode == 0 or failed(f"C was not retired: {second.stderr[-200:]}")
    rows = attempt(connect(sites["A"]), IDS)
    verdict((1,) not in rows, f"A has {rows}; retire said that the copy may be empty: {'may have been emptied' in second.stdout}")
