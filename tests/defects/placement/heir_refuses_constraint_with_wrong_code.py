#!/usr/bin/python3
"""A port is lost at the step `switch` of its handover. Its heir refused a constraint on the port's home table with `42501`, as if it had no right to make one.

Correct: `55T01`, as for any other change of the schema while a site is away (P129).
"""
import subprocess, time
from _steps import kill_at_step
from common import BIN, attempt, cluster, connect, failed, not_staged, status, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n"


def stage():
    try:
        return status(folder, "A")["nodes"][0]["placement"]["change"]["stage"]
    except (KeyError, TypeError, ValueError):
        return None


with cluster(TOML, "--memory", "128") as (folder, sites):
    a = connect(sites["A"])
    made = attempt(connect(sites["B"]), "CREATE TABLE fees (id integer PRIMARY KEY, rate integer) WITH (tidemark.home = 'B')")
    # So that each step takes a while.
    if made != -1 or tidemark(folder, "fault", "slow", "B", "300").returncode:
        failed(f"the table got {made}, or the fault failed")
    command = [BIN, "retire", "B", "--heir", "A", "--yes", "--timeout", "30", "--dir", folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as handover:
        kill_at_step(sites, "B", "switch", handover)
    time.sleep(2)
    before = stage()
    told = attempt(a, "SET statement_timeout = '20s'; ALTER TABLE fees ADD CHECK (rate > 0)")
    if (before, stage()) != ("switch", "switch") or told not in ("42501", "55T01"):
        not_staged(f"the change stood at {before}, and the constraint got {told}")
    verdict(told != "55T01", f"the constraint gets {told}")
