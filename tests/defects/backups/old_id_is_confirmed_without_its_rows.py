"""`retire --backup` stops before it loads rows, and is finished without the backup. An old request is confirmed, although it has no row.

Class: wrong
Promise: docs/request-ids.md: only if all its writes were kept does a repeat get the first answer.
Cause: an id from format 10, or from a restore, does not say where it wrote, and so was never in doubt.
Right outcome: 55T02 while the rows may yet come. Then 55T07, or the first answer if they have come.
"""

import tempfile

from _format_10 import OLD_IDS, cluster_from_format_10
from _limits import must, patiently, said
from _lost import RETIRE, UNACCEPTED
from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10\n"
PAY = "SET tidemark.request_id = 'x'; INSERT INTO dues VALUES ('B', 5) RETURNING id"


def pay_and_save(folder, sites, saved):
    patiently(sites["A"], "CREATE TABLE dues (port text, id int, note text, PRIMARY KEY (port, id))", 60)
    patiently(sites["B"], "SET tidemark.max_lag = 0; SELECT FROM dues WHERE port = 'B'", 60)
    patiently(sites["B"], PAY, 60) == [(5,)] or not_staged("there is no payment")
    must(folder, "backup", saved)


def repeats(folder, sites, saved, is_loaded):
    patiently(sites["A"], "ALTER TABLE dues RENAME note TO remark", 60), must(folder, "fault", "kill", "B")
    "nothing is loaded" in (told := said(tidemark(folder, *RETIRE, "--backup", saved, OLD_IDS))) or not_staged(told)
    early = attempt(connect(sites["A"]), PAY)
    patiently(sites["A"], UNACCEPTED + "ALTER TABLE dues RENAME remark TO note", 60)
    must(folder, *RETIRE, "--accept", *["--backup", saved] * is_loaded)
    return early, patiently(sites["A"], PAY)


seen = []
with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER) as first:
        pay_and_save(*first, f"{tmp}/first")
    for is_loaded in (False, True):
        with cluster(CLUSTER) as (folder, sites):
            must(folder, "restore", f"{tmp}/first"), must(folder, "backup", saved := f"{folder}/../saved")
            seen.append(repeats(folder, sites, saved, is_loaded))
        with cluster_from_format_10() as (folder, sites):
            pay_and_save(folder, sites, saved := f"{folder}/../saved")
            seen.append(repeats(folder, sites, saved, is_loaded))
right = [("55T02", "55T07")] * 2 + [("55T02", [(5,)])] * 2
verdict(seen != right, f"after a restore and after format 10, without the rows and then with them: {seen}")
