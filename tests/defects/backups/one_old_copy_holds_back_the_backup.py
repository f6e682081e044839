#!/usr/bin/python3
"""B's report copy of one table of C's is old when C is lost. `retire --backup URL` loaded nothing later, although A had had all of C's stream."""

import tempfile
import time

from common import cluster, connect, seconds_until_write, sql, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10
[copies.copied]\nC = ['A']\n[report_copies.reported]\nC = ['B']\n[backup]\nevery = '200ms'\n"""
TABLES = "; ".join(
    f"CREATE TABLE {name} (o text PRIMARY KEY) WITH (tidemark.owner_column = o)" for name in ("copied", "reported", "plain")
)

with tempfile.TemporaryDirectory() as store, cluster(f"{TOML}to = '{(url := f'file://{store}')}'\n") as (folder, sites):
    a, c = connect(sites["A"]), connect(sites["C"])
    sql(a, TABLES)
    seconds_until_write(sites["C"], "INSERT INTO reported VALUES ('C') ON CONFLICT DO NOTHING", 20)
    tidemark(folder, "fault", "kill", "B").check_returncode()
    time.sleep(1)
    ((position,),) = sql(c, "INSERT INTO copied VALUES ('C'); INSERT INTO plain VALUES ('C'); SHOW tidemark.position")
    while "as of" not in tidemark(folder, "restore", url, "--check", "--until", position, "--without", "B").stdout:
        time.sleep(0.1)
    while not sql(a, "SELECT 1 FROM copied WHERE o = 'C'"):
        time.sleep(0.1)
    tidemark(folder, "fault", "kill", "C").check_returncode()
    tidemark(folder, "fault", "start", "B").check_returncode()
    done = tidemark(folder, "retire", "C", "--heir", "A", "--backup", url, "--yes", "--accept", "--timeout", "60")
    rows = done.returncode or sql(a, "SET tidemark.max_lag = 0; SELECT * FROM plain WHERE o = 'C'")
    verdict(rows != [("C",)], f"the heir has {rows}: {' '.join(done.stderr.split())[:200]}")
