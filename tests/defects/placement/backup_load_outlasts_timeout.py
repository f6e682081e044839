#!/usr/bin/python3
"""`retire --backup --timeout` does not end while it loads from the backup, as when the heir hangs. The lost port's rows are sealed meanwhile.

A pipe in place of the progress file stands for a load that hangs, since it does so at a known point.
Correct: the command fails once its time is up, and a second run finishes the retirement.
"""
import os, subprocess
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict


def retire(folder, seconds):
    return tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--backup", f"{folder}-saved", "--timeout", str(seconds), timeout=seconds + 90)


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    made = attempt(connect(sites["B"]), "SET statement_timeout = '120s'; CREATE TABLE accounts (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO accounts VALUES ('B')")
    if made != 1 or tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the table or the backup failed")
    tidemark(folder, "fault", "kill", "B", check=True)
    os.mkfifo(f"{folder}/retire-B.requests")
    try:
        first = retire(folder, 5)
    except subprocess.TimeoutExpired:
        verdict(True, "the command is still running 90 s after its timeout")
    if "Gathering" not in first.stderr or "has not ended within" not in first.stderr:
        not_staged(f"it did not get to the load: {first.stderr.strip()[-200:]}")
    os.remove(f"{folder}/retire-B.requests")
    second = retire(folder, 120)
    if second.returncode:
        failed(f"the second run failed: {second.stderr.strip()[-200:]}")
    rows = attempt(connect(sites["A"]), "SET statement_timeout = '120s'; SELECT port FROM accounts")
    if isinstance(rows, str):
        not_staged(f"the query got {rows}")
    verdict((first.returncode, rows) != (1, [("B",)]), f"the first run exits with {first.returncode}, and after the second the heir has {rows}")
