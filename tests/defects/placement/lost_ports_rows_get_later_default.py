#!/usr/bin/python3
"""A column is added after a backup, and then gets another default. `retire --backup` fills it with that, where the lost port's rows had the first.

Correct: the rows read as they did at the port. A long one comes back too, although a column's type has been widened.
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


CHANGES = [
    "ALTER TABLE fees ADD state text DEFAULT 'unpaid', ADD rate int DEFAULT 5, ADD paid_on date, ALTER id TYPE bigint",
    "ALTER TABLE fees ALTER state SET DEFAULT 'paid', ALTER rate DROP DEFAULT, ALTER paid_on SET DEFAULT '2027-01-01'",
]
ROWS = "SELECT id, length(scan), state, rate, paid_on FROM fees WHERE port = 'B' ORDER BY id"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "256") as (folder, sites):
    b = connect(sites["B"])
    run(b, "schema", "CREATE TABLE fees (port text, id int, scan bytea, PRIMARY KEY (port, id))")
    run(b, "rows", "INSERT INTO fees VALUES ('B', 1, ''), ('B', 2, convert_to(repeat('x', 600000), 'utf8'))")
    if tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the backup failed")
    if (told := [run(b, number, change) for number, change in enumerate(CHANGES)]) != [-1, -1]:
        not_staged(f"the changes got {told}")
    before = run(b, "before", ROWS)
    tidemark(folder, "fault", "kill", "B", check=True)
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
    if retired.returncode and "cannot load fees" not in retired.stderr and "rejected" not in retired.stderr:
        failed(f"retire failed: {retired.stderr.strip()}")
    after = run(connect(sites["A"]), "after", ROWS)
    verdict(after != before, f"the port had {before}; retire exits with {retired.returncode}, and the heir has {after}")
