#!/usr/bin/python3
"""D has been retired as lost, and its rows have been gathered and not yet accepted. Later its heir C is lost. Neither retirement can go on.

Cause: the acceptance needs every site, and no other retirement could begin before it (`check_retirements` in crates/base/src/placement/retiring.rs).
Correct: `retire C --accept` says that it accepts D's rows too, and ends both. C's lost versions of D's rows are not given again.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC = { D = 10 }
[copies.slots]\nC = ["A"]\nD = ["A"]\n"""
ROWS = "SELECT port, free FROM slots ORDER BY port"


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def insist(site, text):
    await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")


def retire(*words):
    for _ in range(3):
        run = tidemark(folder, "retire", *words, "--yes", "--timeout", "60")
        if run.returncode == 0 or "needs --accept" in run.stderr:
            break
    return run


with cluster(TOML, "--memory", "128") as (folder, sites):
    insist("A", "CREATE TABLE IF NOT EXISTS slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    insist("A", "CREATE TABLE IF NOT EXISTS drafts (port text, id integer, PRIMARY KEY (port, id))")
    for site in "CD":
        insist(site, f"INSERT INTO slots VALUES ('{site}', 1, 10) ON CONFLICT DO NOTHING")
    await_true(lambda: attempt(connect(sites["A"]), ROWS) == [("C", 10), ("D", 10)], "the rows did not arrive")
    tidemark(folder, "fault", "kill", "D", check=True)
    if "Look at those rows" not in retire("D", "--heir", "C").stdout:
        failed("D was not retired")
    while_alive = tidemark(folder, "retire", "C", "--heir", "B")

    tidemark(folder, "fault", "partition", "C", "A,B", check=True)
    insist("C", "SET tidemark.use_unaccepted_rows = on; UPDATE slots SET free = 9 WHERE port = 'D' AND free = 10")
    [(version,)] = sql(connect(sites["C"]), "SELECT _version FROM slots WHERE port = 'D'")
    tidemark(folder, "fault", "kill", "C", check=True)
    unasked, asked = retire("C", "--heir", "B"), retire("C", "--heir", "B", "--accept")
    if asked.returncode or not unasked.returncode or not while_alive.returncode:
        verdict(True, f"retiring C alive, lost, and lost with --accept said {[run.stderr[-150:] for run in (while_alive, unasked, asked)]}")
    insist("B", "UPDATE slots SET free = 8 WHERE port = 'D' AND free = 10")
    insist("B", f"UPDATE slots SET free = 0 WHERE port = 'D' AND _version <= {version}")
    insist("B", "INSERT INTO drafts VALUES ('C', 1), ('D', 1) ON CONFLICT DO NOTHING")
    insist("A", "ALTER TABLE drafts ADD COLUMN IF NOT EXISTS note text")
    rows, is_told = sql(connect(sites["B"]), ROWS), "drafts, rows of D: no site has a copy" in unasked.stdout
    is_saved = any(tidemark(folder, "backup", f"{folder}/../saved").returncode == 0 for _ in range(3))
    verdict(rows != [("C", 10), ("D", 8)] or not is_told or not is_saved, f"the heir has {rows}; told: {is_told}; backed up: {is_saved}")
