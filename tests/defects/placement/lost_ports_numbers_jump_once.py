"""What docs/limits.md#numbers-jump-when-a-lost-port-is-retired says of the open bug `lost_port_raises_numbers`.

`_version` and `seq` rise by exactly 2^34 at the retirement, and by one with each change after it. The row is kept, no earlier version
matches, and an earlier `seq` gets `55T04`.
"""

import time

from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[copies.slots]\nB = ['A']\n"
VERSION = "SELECT _version FROM slots WHERE port = 'B'"
with cluster(TOML, "--memory", "128") as (folder, sites):
    heir, lost = connect(sites["A"]), connect(sites["B"])
    for connection in heir, lost:
        sql(connection, "SET statement_timeout = '60s'")
    sql(lost, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(lost, "INSERT INTO slots VALUES ('B', 1, 10)")
    deadline = time.monotonic() + 60
    while attempt(heir, VERSION) != [(1,)]:
        if time.monotonic() > deadline:
            not_staged("the row did not reach the copy")
        time.sleep(0.1)
    [(cursor,)] = sql(heir, "SELECT tidemark.feed_cursor('slots', 'B')")
    tidemark(folder, "fault", "kill", "B").check_returncode()
    if tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept").returncode:
        failed("B was not retired")
    ROW, JUMP = "SELECT id, free, _version FROM slots WHERE port = 'B'", 2**34
    steps = [
        (ROW, [(1, 10, JUMP + 1)]),
        ("UPDATE slots SET free = 0 WHERE port = 'B' AND id = 1 AND _version = 1", 0),
        ("UPDATE slots SET free = 3 WHERE port = 'B'", 1),
        (ROW, [(1, 3, JUMP + 2)]),
        (f"SELECT seq FROM tidemark.changes('slots', 'B', '{cursor}', 10)", "55T04"),
        ("UPDATE slots SET free = 0 WHERE port = 'B' AND id = 1 AND _version = 2", 0),
        (f"UPDATE slots SET free = 2 WHERE port = 'B' AND id = 1 AND _version = {JUMP + 2}", 1),
        (ROW, [(1, 2, JUMP + 3)]),
        (
            "SELECT seq, new_row ->> 'free' FROM tidemark.changes('slots', 'B', 0, 10)",
            [(JUMP + 1, "10"), (JUMP + 2, "3"), (JUMP + 3, "2")],
        ),
    ]
    sql(heir, "SET tidemark.max_lag = 0")
    wrong = [f"{text} gave {got}" for text, expected in steps if (got := attempt(heir, text)) != expected]
    verdict(bool(wrong), "; ".join(wrong) or "the numbers jump once by 2^34, and no earlier one is honoured")
