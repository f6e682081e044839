#!/usr/bin/python3
"""An heir is lost in its turn, with a change that it never sent. `retire --backup` then gives that change's `_version` to the older row.

The heir's versions were 2^34 above the row's, and that was also the step by which loading raised the whole table (crates/tidemark/src/commands/retire/from_backup.rs).
"""
from common import *

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }
[copies.slots]\nC = ['A']\n"""
ROW = "SELECT _version, free FROM slots WHERE port = 'C'"


def retire(site, heir, *more):
    tidemark(folder, "fault", "kill", site).check_returncode()
    for accept in ([], ["--accept"]):
        retired = tidemark(folder, "retire", site, "--heir", heir, "--yes", *more, *accept)
        if not retired.returncode:
            return
    failed(f"{site} was not retired: {retired.stderr[-200:]}")


with cluster(TOML, "--memory", "128") as (folder, sites):
    first_heir = connect(sites["B"])
    sql(first_heir, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(first_heir, "INSERT INTO slots VALUES ('B', 1, 10)")
    sql(connect(sites["C"]), "INSERT INTO slots VALUES ('C', 1, 10)")
    tidemark(folder, "backup", f"{folder}/../saved").check_returncode()
    time.sleep(2)
    retire("C", "B")
    tidemark(folder, "fault", "partition", "B", "A,D").check_returncode()
    if attempt(first_heir, "UPDATE slots SET free = 9 WHERE port = 'C'") != 1:
        not_staged("B could not write while it was cut off")
    [(version, _)] = sql(first_heir, ROW)
    retire("B", "A", "--backup", f"{folder}/../saved")
    heir = connect(sites["A"])
    if attempt(heir, "SELECT port, free FROM slots ORDER BY port") != [("B", 10), ("C", 10)]:
        not_staged("the heir does not have the older rows")
    changed = sql(heir, f"UPDATE slots SET free = 8 WHERE port = 'C' AND _version = {version}")
    verdict(changed != 0, f"a compare-and-set on the version that had 9 free slots changed {changed} rows that had 10")
