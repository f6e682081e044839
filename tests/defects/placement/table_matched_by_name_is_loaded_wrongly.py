#!/usr/bin/python3
"""`retire --backup --other-cluster` matches tables by the names of their columns. It leaves out the rows of one whose owner column has
changed, fills a column that the backup lacks with NULL although it has a default, and exits with 0.

Correct: it loads nothing, and names each such table.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

OWNED = "CREATE TABLE owned (port text, other text, PRIMARY KEY ({}))"
SAVED = [OWNED.format("port, other"), "CREATE TABLE wider (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"]
PRESENT = [OWNED.format("other, port"), "CREATE TABLE wider (port text PRIMARY KEY, fee int DEFAULT 5) WITH (tidemark.owner_column = port)"]
TABLES = ["owned", "wider"]


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    run(a, "schema", "; ".join(SAVED))
    run(a, "row at A", "INSERT INTO owned VALUES ('A', 'B')")
    run(b, "arrived", "SET tidemark.max_lag = 0; SELECT count(*) FROM pg_class")
    if run(b, "row at B", "INSERT INTO wider VALUES ('B')") != 1 or tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the row or the backup failed")
    run(b, "anew", "; ".join([f"DROP TABLE {', '.join(TABLES)}", *PRESENT]))
    run(b, "note", "ALTER TABLE wider ADD note text")
    run(a, "arrived", "SET tidemark.max_lag = 0; SELECT count(*) FROM pg_class")
    tidemark(folder, "fault", "kill", "B", check=True)
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved", "--other-cluster")
    if retired.returncode and "have changed" not in retired.stderr:
        failed(f"retire failed: {retired.stderr.strip()}")
    named = [table for table in TABLES if f"{table}, in table-" in retired.stderr]
    rows = [run(a, table, f"SELECT * FROM {table}") for table in TABLES]
    verdict(named != TABLES or any(rows), f"retire exits with {retired.returncode} and names {named}, and the heir has {rows}")
