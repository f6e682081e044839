"""An heir makes a backup folder before it has loaded a lost port's rows, and is lost too. `retire --backup` with that folder drops them.

Class: loss
Promise: docs/lost-port.md: nothing that has been saved is left out unless the operator gives it up.
Cause: the command took one folder, and passed over an owner that this has as unaccepted.
Right outcome: a refusal before anything changes. With the earlier folder too, the next heir has the rows of both, and the mend.
"""

from _limits import must, patiently, said
from _lost import UNACCEPTED
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5\n"
PAY = "SET tidemark.request_id = 'x'; INSERT INTO dues SELECT 'B', n, n FROM generate_series(1, 3) n"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    patiently(sites["B"], "CREATE TABLE dues (port text, n int, sum int, PRIMARY KEY (port, n))"), patiently(sites["B"], PAY)
    must(folder, "backup", monday := f"{folder}/monday"), must(folder, "fault", "kill", "B")
    must(folder, "retire", "B", "--heir", "C", "--yes", "--lost")
    for write in UNACCEPTED + "INSERT INTO dues VALUES ('B', 2, 20)", "INSERT INTO dues VALUES ('C', 1, 1)":
        patiently(sites["C"], write) == 1 or not_staged(write)
    must(folder, "backup", tuesday := f"{folder}/tuesday"), must(folder, "fault", "kill", "C")
    first = tidemark(folder, *(retire := ["retire", "C", "--heir", "A", "--yes", "--lost", "--accept", "--backup", tuesday]))
    second = tidemark(folder, *retire, "--earlier-backup", monday)
    rows = patiently(sites["A"], "SELECT * FROM dues WHERE port IN ('B', 'C') ORDER BY port, n")
verdict(
    "nothing has been changed" not in said(first) or rows != [("B", 1, 1), ("B", 2, 20), ("B", 3, 3), ("C", 1, 1)],
    f"the heir has {rows}; the runs ended with {first.returncode} and {second.returncode}: {said(second)[-400:]}",
)
