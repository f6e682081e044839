#!/usr/bin/python3
"""A row as wide as a restore may write gains an added column's default, and no restore can bring it back. `backup` names it and fails.

The COPY here stands for eight restores, between which a row of 64 MiB gained a MiB of defaults each time.
Correct: the ALTER is refused, or the restore brings the row back.
"""
import io
from common import attempt, cluster, connect, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"

with cluster(TOML, "--memory", "2048") as (folder, sites), cluster(TOML, "--memory", "2048") as (new_folder, new_sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'; CREATE TABLE scans (port text, id int, front text, back text, more text, PRIMARY KEY (port, id))")
    sql(a, "SET tidemark.restoring = on")
    a.cursor().copy_expert("COPY scans FROM STDIN", io.StringIO("\t".join(["A", "1", *["x" * 25_100_000] * 3]) + "\n"), size=1 << 20)
    sql(a, "RESET tidemark.restoring")
    if (told := attempt(a, "ALTER TABLE scans ADD note text DEFAULT repeat('n', 1000000)")) != -1:
        verdict(False, f"the ALTER got {told}")
    backup = tidemark(folder, "backup", f"{folder}-backup")
    restore = tidemark(new_folder, "restore", f"{folder}-backup")
    rows = attempt(connect(new_sites["A"]), "SELECT count(*) FROM scans")
    verdict(rows != [(1,)], f"backup exits with {backup.returncode}, restore with {restore.returncode}, and the table has {rows} rows")
