#!/usr/bin/python3
"""After a lost port's rows come back from a backup, a compare-and-set on a `_version` from before the loss changes a row that it has never seen.

`retire --backup` loads the rows as new ones, so their versions count from 1 again (`first_version_number`, crates/core/src/site/frontier.rs).
"""
from common import *

with cluster("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n", "--memory", "128") as (folder, sites):
    lost = connect(sites["B"])
    sql(lost, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(lost, "INSERT INTO slots VALUES ('B', 1, 10)")
    [(version,)] = sql(lost, "SELECT _version FROM slots WHERE port = 'B'")
    sql(lost, "UPDATE slots SET free = 3 WHERE port = 'B'")
    tidemark(folder, "backup", f"{folder}/../saved").check_returncode()
    tidemark(folder, "fault", "kill", "B").check_returncode()
    for more in ([], ["--accept"]):
        retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--backup", f"{folder}/../saved", *more)
    heir = connect(sites["A"])
    if retired.returncode or attempt(heir, "SELECT free FROM slots WHERE port = 'B'") != [(3,)]:
        not_staged(f"the row did not come back: {retired.stderr[-200:]}")
    changed = sql(heir, f"UPDATE slots SET free = 9 WHERE port = 'B' AND _version = {version}")
    verdict(changed != 0, f"a compare-and-set on the version that had 10 free slots changed {changed} rows that had 3")
