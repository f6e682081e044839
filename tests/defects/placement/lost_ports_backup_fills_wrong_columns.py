#!/usr/bin/python3
"""`retire --backup` matches the backup's tables and columns with today's by name alone. After a rename it loads values into another
column, or rows into another table, says nothing of it, and exits with 0.

Cause: `Backup::load` in crates/tidemark/src/commands/retire/from_backup.rs. Broken: P121 and P85.
Correct: it loads nothing and names each such table. Once they are as they were, or only have more columns, it loads them.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TABLES = "renamed", "live", "shadow", "replaced", "widened"
CHANGES = [
    "ALTER TABLE renamed RENAME price TO dollars; ALTER TABLE renamed ADD price int",
    "ALTER TABLE live RENAME TO aside; ALTER TABLE shadow RENAME TO live; ALTER TABLE aside RENAME TO shadow",
    "ALTER TABLE replaced DROP price; ALTER TABLE replaced ADD price int",
    "ALTER TABLE widened ADD note text",
]
REPAIRS = ["ALTER TABLE renamed DROP price; ALTER TABLE renamed RENAME dollars TO price", CHANGES[1], "DROP TABLE replaced"]


def run(connection, text):
    """Only a refusal, which has no effect, is tried again."""
    deadline = time.monotonic() + 30
    while (answer := attempt(connection, text)) in ("55T01", "55T02", "57014") and time.monotonic() < deadline:
        time.sleep(0.1)
    if isinstance(answer, str):
        not_staged(f"{text} gave {answer}")
    return answer


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    run(b, "; ".join(f"CREATE TABLE {table} (o text, k int, price int, PRIMARY KEY (o, k))" for table in TABLES))
    run(b, "; ".join(f"INSERT INTO {table} VALUES ('B', 1, {price})" for price, table in enumerate(TABLES)))
    if tidemark(folder, "backup", f"{folder}/../saved").returncode:
        failed("the backup failed")
    for change in CHANGES:
        run(a, change)
    tidemark(folder, "fault", "kill", "B", check=True)
    retire = lambda: tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--backup", f"{folder}/../saved", "--timeout", "60")
    prices = lambda tables: {table: run(a, f"SELECT price FROM {table} WHERE o = 'B'") for table in tables}
    first = retire()
    if first.returncode and "have changed" not in first.stderr:
        failed(f"retire failed: {first.stderr.strip()}")
    named = {table for table in TABLES if f"{table}, in table-" in first.stderr}
    if named != set(TABLES) - {"widened"} or any(prices(TABLES).values()):
        verdict(True, f"retire exits with {first.returncode} and names {sorted(named)}; the heir has {prices(TABLES)}")
    run(a, "SET tidemark.use_unaccepted_rows = on")
    for repair in REPAIRS:
        run(a, repair)
    second = retire()
    wanted = {table: [(TABLES.index(table),)] for table in ("renamed", "live", "shadow", "widened")}
    if second.returncode and "have changed" not in second.stderr:
        failed(f"retire failed: {second.stderr.strip()}")
    verdict(prices(wanted) != wanted, f"it refuses; with the earlier names it exits with {second.returncode}, and the heir has {prices(wanted)}")
