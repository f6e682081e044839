#!/usr/bin/python3
"""A small default of an added column takes a row of nearly 64 MiB past the limit of one transaction, and no restore can bring that row back.

ADD COLUMN rewrites the table, and so measures its rows, only once the defaults come to over 1 MiB. `backup` names the row and fails.
Correct: the ALTER is refused, or the restore brings the row back.
"""
from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"

with cluster(TOML, "--memory", "2048") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '60s'; CREATE TABLE scans (port text, id int, front text, back text, more text, PRIMARY KEY (port, id))")
    if (told := attempt(a, "INSERT INTO scans VALUES ('A', 1, repeat('x', 22200000), repeat('y', 22200000), repeat('z', 22200000))")) != 1:
        not_staged(f"the row got {told}")
    if (told := attempt(a, "ALTER TABLE scans ADD note text DEFAULT repeat('n', 1000000)")) != -1:
        verdict(False, f"the ALTER got {told}")
    backup = tidemark(folder, "backup", f"{folder}-backup")
    restore = tidemark(new_folder, "restore", f"{folder}-backup")
    rows = attempt(connect(new_sites["A"]), "SELECT count(*) FROM scans")
    verdict(rows != [(1,)], f"backup exits with {backup.returncode}, restore with {restore.returncode}, and the table has {rows} rows")
