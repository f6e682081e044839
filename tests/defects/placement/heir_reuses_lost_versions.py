#!/usr/bin/python3
"""A port is lost with a change that it never sent. Its heir gives that change's `_version` to another, and an old compare-and-set matches it.

The loss of the change is what `retire --yes` agrees to. But the heir counted on from its own copy (crates/core/src/run/mod.rs).
"""
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.slots]\nB = ['A']\n"
ROW = "SELECT _version, free FROM slots WHERE port = 'B'"
with cluster(TOML, "--memory", "128") as (folder, sites):
    lost = connect(sites["B"])
    sql(lost, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(lost, "INSERT INTO slots VALUES ('B', 1, 10)")
    time.sleep(2)
    tidemark(folder, "fault", "partition", "B", "A,C").check_returncode()
    if attempt(lost, "UPDATE slots SET free = 9 WHERE port = 'B'") != 1:
        not_staged("B could not write while it was cut off")
    [(version, _)] = sql(lost, ROW)
    tidemark(folder, "fault", "kill", "B").check_returncode()
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")
    if retired.returncode:
        retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")
    heir = connect(sites["A"])
    if attempt(heir, "UPDATE slots SET free = 3 WHERE port = 'B' AND free = 10") != 1:
        not_staged(f"the heir does not have the older row: {retired.stderr[-200:]}")
    changed = sql(heir, f"UPDATE slots SET free = 8 WHERE port = 'B' AND _version = {version}")
    verdict(changed != 0, f"a compare-and-set on the version that had 9 free slots changed {changed} rows that had 3")
