#!/usr/bin/python3
"""B has handed over. A begins its removal, which reaches D and not C, and is lost. A's own retirement then never ends.

Cause: only the coordinator tells of a removal, and C refuses a change that skips it (`hear_change` in crates/core/src/leader/change/adopter.rs).
Correct: the removal is in the control log, which any survivor passes on.
"""
import subprocess, time
from _steps import has_logged, resume_under, take_turns
from common import BIN, attempt, cluster, connect, failed, not_staged, status, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 150, C = 150, D = 150 }\nB = { C = 150, D = 150 }\nC = { D = 150 }\n"""


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.02)


def placement(site):
    return status(folder, site)["nodes"][0].get("placement", {})


def hand_over_until(holds):
    words = [BIN, "retire", "B", "--heir", "D", "--yes", "--dir", folder]
    command = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        await_true(holds, "the handover did not get far enough")
    finally:
        command.kill()
        command.wait()


def is_done(site, text):
    deadline = time.monotonic() + 30
    while isinstance(attempt(connect(sites[site]), text), str) and time.monotonic() < deadline:
        time.sleep(0.2)
    return time.monotonic() < deadline


with cluster(TOML, "--memory", "128") as (folder, sites):
    for text in "CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id))", "INSERT INTO notes VALUES ('B', 1) ON CONFLICT DO NOTHING":
        is_done("B", text) or failed(f"{text} failed")
    tidemark(folder, "fault", "slow", "A", "600", check=True)  # So that the removal takes a while to decide.
    hand_over_until(lambda: has_logged(sites["A"], 'stage="announce"'))
    take_turns(sites, ["A", "BCD"], lambda: has_logged(sites["A"], "proposing the step", "change=2"))
    resume_under(folder, sites, ["A", "BCD"], "partition", "C", "rest")
    await_true(lambda: all(placement(site).get("number") == 2 for site in "AD"), "B was not removed")
    tidemark(folder, "fault", "kill", "A", check=True)
    if placement("C").get("number") != 1:
        not_staged("all have heard of the removal")
    tidemark(folder, "fault", "heal", check=True)
    for _ in range(3):
        run = tidemark(folder, "retire", "A", "--heir", "C", "--yes", "--accept", "--timeout", "40")
        if run.returncode == 0:
            break
    if run.returncode:
        verdict(True, f"A cannot be retired: {run.stderr[-200:]}")
    has_schema = is_done("C", "ALTER TABLE notes ADD COLUMN IF NOT EXISTS body text")
    rows = attempt(connect(sites["D"]), "SELECT id FROM notes WHERE owner = 'B'")
    verdict(not has_schema or rows != [(1,)], f"the schema can be changed: {has_schema}; B's heir has {rows}")
