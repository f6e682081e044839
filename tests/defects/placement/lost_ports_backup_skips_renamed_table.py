#!/usr/bin/python3
"""A table is renamed after a backup. `retire --backup --accept` leaves its rows out, although the backup has them, and exits with 0.

Correct: it names the table and accepts nothing. Once the table has its earlier name, it loads the rows.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    run(b, "schema", "CREATE TABLE fees (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    run(b, "row", "INSERT INTO fees VALUES ('B')")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    run(a, "rename", "ALTER TABLE fees RENAME TO charges; CREATE TABLE later (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    tidemark(folder, "fault", "kill", "B", check=True)
    retire = lambda: tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
    first = retire()
    if first.returncode == 0:
        rows = run(a, "look", "SELECT * FROM charges")
        verdict(rows != [("B",)], f"retire exits with 0, and the heir has {rows}")
    if "it is now called charges" not in first.stderr:
        failed(f"retire failed: {first.stderr.strip()}")
    run(a, "back", "SET tidemark.use_unaccepted_rows = on; ALTER TABLE charges RENAME TO fees")
    if (second := retire()).returncode and "have changed" not in second.stderr:
        failed(f"retire failed: {second.stderr.strip()}")
    rows = run(a, "look", "SELECT * FROM fees")
    verdict(rows != [("B",)], f"it refuses; with the earlier name it exits with {second.returncode}, and the heir has {rows}")
