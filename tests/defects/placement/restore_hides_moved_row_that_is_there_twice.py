#!/usr/bin/python3
"""A row moves from D to its group after a backup. D is lost, and its rows come from that backup. Another backup is made before they are accepted.

Its restore reported success, with two rows under one primary key (P82). Cause: only `retire` compared the ids of incomplete rows.
Correct: `restore` brings back all the rows, names the older of the two, and fails. `restore --check` foretells that, and passes the earlier backup.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nD = 1\n[links]\nA = { B = 5, D = 5 }\nB = { D = 5 }\n[groups]\nLANE = ["A", "D"]\n"""


def run(site, id, text):
    deadline, again = time.monotonic() + 120, {"40001", "40003", "53T01", "55T01", "55T02", "57014"}
    while isinstance(answer := attempt(connect(sites[site]), f"SET tidemark.request_id = '{id}'; {text}"), str) and answer in again:
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def insist(*words):
    if tidemark(folder, *words).returncode:
        failed(f"{words[0]} failed")


with cluster(TOML, "--memory", "128") as (folder, sites):
    run("D", "schema", "CREATE TABLE boxes (id serial PRIMARY KEY, port text, n int) WITH (tidemark.owner_column = 'port')")
    run("D", "rows", "INSERT INTO boxes (n) VALUES (1), (2)")
    insist("backup", before := f"{folder}-before")
    run("D", "move", "UPDATE boxes SET port = 'LANE' WHERE port = 'D' AND n = 1")
    moved = run("A", "arrived", "SET tidemark.max_lag = 0; SELECT id FROM boxes WHERE port = 'LANE'")
    if len(moved) != 1:
        not_staged("the row did not move")
    tidemark(folder, "fault", "kill", "D", check=True)
    insist("retire", "D", "--heir", "A", "--yes", "--backup", before, "--timeout", "120")
    insist("backup", after := f"{folder}-after")
    tidemark(folder, "down")
    checks = [tidemark(folder, "restore", backup, "--check") for backup in (before, after)]
    if [it.returncode for it in checks] != [0, 1] or f"table boxes: 1 in all, such as id {moved[0][0]} of" not in checks[1].stderr:
        verdict(True, f"--check says {[it.stdout + it.stderr for it in checks]}")
    with cluster(TOML, "--memory", "128") as (folder, sites):
        runs = (tidemark(folder, "restore", after) for _ in range(3))
        if not (restored := next((it for it in runs if "Run the same command again" not in it.stderr), None)):
            not_staged("the restore did not end")
        named = [line.strip() for line in restored.stderr.splitlines() if line.startswith("  boxes WHERE ")]
        count = run("D", "count", "SET tidemark.max_lag = 0; SELECT count(*) FROM boxes WHERE port IN ('D', 'LANE')")
        is_right = restored.returncode != 0 and named == [f"boxes WHERE port = 'D' AND id IN ('{moved[0][0]}')"] and count == [(3,)]
        verdict(not is_right, f"restore ended with {restored.returncode}, named {named}, and left {count} rows")
