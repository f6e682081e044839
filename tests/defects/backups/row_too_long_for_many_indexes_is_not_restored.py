#!/usr/bin/python3
"""A row is too long for several indexes, which have failed. In a restore its entries count toward the statement's 256 MiB, so it is
refused with an error that names no index. `restore` then leaves out the row, where it should postpone the indexes.

Correct: the row comes back (P115).
"""
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"

with cluster(TOML, "--memory", "2048") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    a, backup = connect(sites["A"]), f"{folder}-backup"
    sql(a, "SET statement_timeout = '120s'")
    made = attempt(a, """CREATE TABLE flags (port text PRIMARY KEY, a bool[], b bool[]) WITH (tidemark.owner_column = port);
                         INSERT INTO flags SELECT 'A', it, it FROM (SELECT ('{t' || repeat(',t', 999999) || '}')::bool[] AS it) made""")
    indexed = {attempt(a, "CREATE INDEX CONCURRENTLY ON flags (a, b)") for _ in range(5)}
    if (made, indexed) != (1, {-1}) or tidemark(folder, "backup", backup).returncode:
        failed(f"the row got {made} and the indexes {indexed}, or the backup failed")
    restore = tidemark(new_folder, "restore", backup)
    if restore.returncode and "1 were rejected" not in restore.stderr:
        failed(f"the restore failed: {restore.stderr.strip()}")
    rows = attempt(connect(new_sites["A"]), "SET statement_timeout = '120s'; SELECT cardinality(b) FROM flags")
    if isinstance(rows, str):
        not_staged(f"the query got {rows}")
    verdict((restore.returncode, rows) != (0, [(1_000_000,)]), f"restore exits with {restore.returncode} ({restore.stderr.strip()[-240:]!r}), and the table has {rows}")
