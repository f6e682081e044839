#!/usr/bin/python3
"""After a port is retired as lost, the heir's first change to one of its rows raised `_version` by about 2^34.

That kept the lost port's versions from being given again: heir_reuses_lost_versions.py must go on passing.
Promise (P22): `_version` rises by one with each transaction that changes a row.
"""
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.slots]\nB = ['A']\n"
ROW = "SELECT _version, free FROM slots WHERE port = 'B'"
with cluster(TOML, "--memory", "128") as (folder, sites):
    lost = connect(sites["B"])
    sql(lost, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(lost, "INSERT INTO slots VALUES ('B', 1, 10)")
    time.sleep(2)
    tidemark(folder, "fault", "kill", "B").check_returncode()
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")
    if retired.returncode:
        retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")
    heir = connect(sites["A"])
    before = attempt(heir, ROW)
    if attempt(heir, "UPDATE slots SET free = 3 WHERE port = 'B'") != 1:
        not_staged(f"the heir does not have the row: {retired.stderr[-200:]}")
    after = sql(heir, ROW)
    verdict(after[0][0] != before[0][0] + 1, f"one change took `_version` from {before[0][0]} to {after[0][0]}")
