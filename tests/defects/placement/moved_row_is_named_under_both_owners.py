#!/usr/bin/python3
"""A row has moved from a lost port to its group, and the group's rows are incomplete too. `retire --accept` names the row under both owners,
and says to delete what it names. That leaves no row at all.

Correct: what it says to delete leaves one of the two. If it cannot tell which is the older, it says so.
"""
import time
from common import attempt, cluster, connect, connect_node, failed, not_staged, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n[groups]\nLANE = ['A', 'B']\n[copies.notes]\nB = ['C']\n"


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


with cluster(TOML, "--memory", "128") as (folder, sites):
    a, b, c = (connect(sites[name]) for name in "ABC")
    run(b, "schema", "CREATE TABLE boxes (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port'); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    run(b, "row", "INSERT INTO boxes (port) VALUES ('B')")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    run(b, "move", "UPDATE boxes SET port = 'LANE' WHERE port = 'B'")
    if len(run(a, "arrived", "SET tidemark.max_lag = 0; SELECT id FROM boxes WHERE port = 'LANE'")) != 1:
        not_staged("the row did not move")
    # C gets more of B's stream than A, so A's copy of the group's rows may be incomplete.
    tidemark(folder, "fault", "kill", "A", check=True)
    run(b, "note", "INSERT INTO notes VALUES ('B')")
    deadline = time.monotonic() + 120
    while attempt(c, "SELECT * FROM notes WHERE port = 'B'") != [("B",)]:
        time.sleep(0.1) if time.monotonic() < deadline else not_staged("the note did not reach C")
    tidemark(folder, "fault", "kill", "B", check=True)
    tidemark(folder, "fault", "start", "A", check=True)
    a = connect_node(sites["A"], sites["A"]["nodes"][0], 120)
    retire = lambda: tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
    first = retire()
    if "nothing is accepted" not in first.stderr or "boxes, rows of LANE: the best copy" not in retire().stdout:
        not_staged(f"the group's rows are whole, or retire failed: {first.stderr.strip()}")
    named = [line.split(" -- ") for line in first.stderr.splitlines() if line.startswith("  boxes WHERE ")]
    for number, (rows, *_) in enumerate(named):
        run(a, f"delete {number}", f"SET tidemark.use_unaccepted_rows = on; DELETE FROM {rows}")
    if (second := retire()).returncode and "nothing is accepted" not in second.stderr:
        failed(f"retire failed: {second.stderr.strip()}")
    rows = run(a, "look", "SELECT count(*) FROM boxes")
    is_right = (second.returncode, rows) == (0, [(1,)]) and all(len(line) == 2 for line in named)
    verdict(not is_right, f"retire names {named}; once those are deleted it exits with {second.returncode}, and {rows} rows are left")
