#!/usr/bin/python3
"""A row moves from a port to its group after a backup, and the port is lost. `retire --backup --accept` leaves two rows with that primary key.

Correct: it names the row and accepts nothing. Once the older one is deleted, it goes on.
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


ROWS = "SELECT count(*), count(DISTINCT id) FROM boxes"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[groups]\nLANE = ['A', 'B']\n", "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    run(b, "schema", "CREATE TABLE boxes (id serial PRIMARY KEY, port text, n int) WITH (tidemark.owner_column = 'port')")
    run(b, "rows", "INSERT INTO boxes (n) SELECT generate_series(1, 2500)")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    moved = run(b, "move", "UPDATE boxes SET port = 'LANE' WHERE port = 'B' AND n IN (1, 2400) RETURNING id")
    if len(run(a, "arrived", "SET tidemark.max_lag = 0; SELECT id FROM boxes WHERE port = 'LANE'")) != 2:
        not_staged("the rows did not move")
    tidemark(folder, "fault", "kill", "B", check=True)
    retire = lambda: tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
    retired = retire()
    if named := [line for line in retired.stderr.splitlines() if line.startswith("  boxes WHERE ")]:
        run(a, "delete", f"SET tidemark.use_unaccepted_rows = on; DELETE FROM {named[0]}")
        retired = retire()
    if retired.returncode and "nothing is accepted" not in retired.stderr:
        failed(f"retire failed: {retired.stderr.strip()}")
    rows = run(a, "look", ROWS)
    verdict((retired.returncode, rows) != (0, [(2500, 2500)]), f"{moved} moved; retire names {named} and exits with {retired.returncode}; rows and ids: {rows}")
