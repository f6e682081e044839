#!/usr/bin/python3
"""A row moves from D to its group after a backup. D is lost, and its rows come from that backup. C is lost before they are accepted.

C's removal accepts them. `retire C` named the row that is there twice, but only in the run that had removed C: a second run accepted it.
Correct: every run names it and accepts nothing, with or without `--accept`. Once the older one is deleted, it goes on.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC = { D = 5 }
[groups]\nLANE = ["A", "D"]\n[copies.boxes]\nC = ["A"]\n"""


def run(site, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connect(sites[site]), f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def retire(site, *words):
    """Its exit code, and the rows that it names."""
    for _ in range(3):
        retired = tidemark(folder, "retire", site, "--heir", "A", "--yes", "--timeout", "120", *words)
        named = [line for line in retired.stderr.splitlines() if line.startswith("  boxes WHERE ")]
        if named or retired.returncode == 0:
            return retired.returncode, named
    failed(f"retire failed: {retired.stderr.strip()}")


with cluster(TOML, "--memory", "128") as (folder, sites):
    run("D", "schema", "CREATE TABLE boxes (id serial PRIMARY KEY, port text, n int) WITH (tidemark.owner_column = 'port')")
    run("D", "rows", "INSERT INTO boxes (n) VALUES (1), (2)")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    run("D", "move", "UPDATE boxes SET port = 'LANE' WHERE port = 'D' AND n = 1")
    if len(run("A", "arrived", "SET tidemark.max_lag = 0; SELECT id FROM boxes WHERE port = 'LANE'")) != 1:
        not_staged("the row did not move")
    tidemark(folder, "fault", "kill", "D", check=True)
    retire("D", "--backup", f"{folder}-saved")
    tidemark(folder, "fault", "kill", "C", check=True)
    runs = [retire("C", "--accept"), retire("C", "--accept"), retire("C")]
    if not all(code and named for code, named in runs):
        verdict(True, f"three runs ended with these codes, and named these rows: {runs}")
    run("A", "delete", f"SET tidemark.use_unaccepted_rows = on; DELETE FROM {runs[0][1][0]}")
    last, rows = retire("C", "--accept"), run("A", "look", "SELECT count(*), count(DISTINCT id) FROM boxes")
    verdict((last, rows) != ((0, []), [(2, 2)]), f"after the deletion, retire gave {last}; rows and ids: {rows}")
