#!/usr/bin/python3
"""A table has another name than in the backup, and is not recognised: it has been rewritten too, or the backup is of `a4fe59d` or of the cluster
that this one was restored from. `retire --backup --accept` leaves its rows out, although the backup has them, and exits with 0.

Correct: it names the backup's table and accepts nothing. Once the table has its earlier name, it loads the rows.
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
    run(b, "schema", "CREATE TABLE fees (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE kept (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    run(b, "rows", "INSERT INTO fees VALUES ('B'); INSERT INTO kept VALUES ('B')")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    run(b, "anew", "DROP TABLE fees; CREATE TABLE charges (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    run(a, "arrived", "SET tidemark.max_lag = 0; SELECT count(*) FROM pg_class")
    tidemark(folder, "fault", "kill", "B", check=True)
    retire = lambda: tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved", "--other-cluster")
    first = retire()
    if first.returncode == 0:
        rows = run(a, "look", "SELECT * FROM charges")
        verdict(rows != [("B",)], f"retire exits with 0, and the heir has {rows}")
    if "  fees, in table-" not in first.stderr:
        failed(f"retire failed: {first.stderr.strip()}")
    others = run(a, "others", "SELECT * FROM kept")
    run(a, "back", "SET tidemark.use_unaccepted_rows = on; ALTER TABLE charges RENAME TO fees")
    if (second := retire()).returncode and " in table-" not in second.stderr:
        failed(f"retire failed: {second.stderr.strip()}")
    rows = run(a, "look", "SELECT * FROM fees")
    verdict(not others == rows == [("B",)], f"it loads {others} and refuses; with the earlier name it exits with {second.returncode}, and the heir has {rows}")
