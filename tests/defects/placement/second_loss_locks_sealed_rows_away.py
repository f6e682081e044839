#!/usr/bin/python3
"""B is lost, and C is lost too before B's rows have been gathered. A has a copy of B's rows and its own writes to their group's, and nothing can read either.

`retire` may refuse two losses, and `backup --without` leaves out all that a lost site could write. But sealed rows were refused to every
transaction (`readable` in crates/core/src/run/mod.rs), so they could not be exported either, and were lost although a sound site had them.
Correct: an administrator can read A's copy, after asking to. Ordinary reads, and all writes, are still refused.
"""
import subprocess, time
from common import BIN, attempt, cluster, connect, not_staged, sql, status, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n[groups]\nG = ["A", "B"]\n[copies.notes]\nB = ["A"]\n'
ROWS = "SELECT owner, id FROM notes WHERE owner IN ('B', 'G') ORDER BY id"
WANTED = [("B", 1), ("G", 2)]


def await_true(holds, what):
    deadline = time.monotonic() + 60
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


with cluster(TOML, "--memory", "128") as (folder, sites):
    at_a = connect(sites["A"])
    for site, text in [
        ("A", "CREATE TABLE IF NOT EXISTS notes (owner text, id int, PRIMARY KEY (owner, id))"),
        ("A", "CREATE TABLE IF NOT EXISTS secrets (owner text, id int, PRIMARY KEY (owner, id))"),
        ("B", "INSERT INTO notes VALUES ('B', 1) ON CONFLICT DO NOTHING"),
        ("B", "INSERT INTO secrets VALUES ('B', 1) ON CONFLICT DO NOTHING"),
        ("A", "INSERT INTO notes VALUES ('G', 2) ON CONFLICT DO NOTHING"),
    ]:
        await_true(lambda: not isinstance(attempt(connect(sites[site]), text), str), f"{text} failed")
    await_true(lambda: attempt(at_a, ROWS) == WANTED, "the rows did not arrive")
    tidemark(folder, "fault", "kill", "B", check=True)
    # So that the retirement gets no further than the removal before C is lost.
    tidemark(folder, "fault", "slow", "C", "1000", check=True)
    words = [BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--dir", folder]
    retire = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        await_true(lambda: status(folder, "A")["nodes"][0].get("placement", {}).get("number", 0) >= 1, "A did not remove B")
    finally:
        retire.kill()
        retire.wait()
    tidemark(folder, "fault", "kill", "C", check=True)
    await_true(lambda: attempt(at_a, ROWS) == "55T02", "the rows are not sealed")
    sql(at_a, "SET tidemark.use_unaccepted_rows = on")
    # A has no copy of B's secrets, and must not answer that there are none.
    seen = [attempt(at_a, text) for text in (ROWS, "INSERT INTO notes VALUES ('G', 3)", "SELECT id FROM secrets WHERE owner = 'B'")]
    verdict(seen != [WANTED, "55T02", "55T02"], f"a read, a write and a read of a table with no copy gave {seen}")
