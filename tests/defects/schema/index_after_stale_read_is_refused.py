#!/usr/bin/python3
"""A block reads a copy that is far behind, and then makes a unique index. It was told that the index "was dropped again and again" (`55000`).

Cause: each run went back to the copy's position, which was before the owner's verdict, and so asked for the verdict again.
Correct: the index is made once the copy has got that far, or else the block gets an error after which a client tries again.
"""
import time
from common import attempt, cluster, connect, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }
[copies.notes]\nC = ["A"]\n[settings]\norder = ["C", "A", "B"]\n"""
TABLES = """CREATE TABLE IF NOT EXISTS notes (owner text, id integer, PRIMARY KEY (owner, id));
CREATE TABLE IF NOT EXISTS fees (id integer PRIMARY KEY, rate integer) WITH (tidemark.home = 'B')"""
ROWS = "INSERT INTO fees SELECT n, n FROM generate_series(1, 50000) n ON CONFLICT DO NOTHING"
AGAIN = {"40001", "53T01", "55T01", "55T02", "57014"}

with cluster(TOML, "--memory", "128") as (folder, sites):
    deadline = time.monotonic() + 60

    def await_true(holds, what):
        while not holds():
            if time.monotonic() > deadline:
                not_staged(what)
            time.sleep(0.1)

    a = connect(sites["A"])
    await_true(lambda: attempt(a, TABLES) == -1, "the tables were not made")
    # So that the verdict takes longer than the copy needs to catch up with the request for it.
    await_true(lambda: not isinstance(attempt(connect(sites["B"]), ROWS), str), "the rows were not written")
    tidemark(folder, "fault", "slow", "C", "1700", check=True)
    await_true(lambda: attempt(a, "SELECT lag_ms > 1600 FROM tidemark.copies WHERE owner = 'C'") == [(True,)], "the copy keeps up")
    while True:
        attempt(a, "ROLLBACK; SET statement_timeout = '30s'")
        told = attempt(a, "BEGIN; SELECT * FROM notes WHERE owner = 'C'") or attempt(a, "CREATE UNIQUE INDEX ON fees (rate)")
        if told not in AGAIN:
            verdict(told != -1, f"the index gets {told}")
        if time.monotonic() > deadline:
            not_staged(f"the block got {told}")
        time.sleep(0.5)
