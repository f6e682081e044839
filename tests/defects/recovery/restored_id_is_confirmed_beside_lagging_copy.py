"""After `retire --backup`, a payment whose request id had come from an earlier restore is confirmed with its first answer,
although the only copy lagged and the payment's row is gone.

A cluster is restored, and C's report copy of B's rows trails on a thin line. A backup is made, and B is lost. The heir gets
the ids from the backup, and the rows from C's copy, since "A folder fills only the tables that had no copy".

Class: wrong
Promise: docs/request-ids.md: only if "All were kept" does a repeat get the first answer, and "a request from before a restore
whose record it lacks" gets `55T07`. docs/backups.md admits that rows may be missing "if the id ... had come from a backup
already".
Cause: crates/tidemark/src/commands/retire/request_ids.rs. A restored id does not say where or when it wrote, and is taken to
be covered by every copy.
Right outcome: the repeat gets `55T07`, or the row is there.
The control is a second payment, made just after the restore, which the copy lacks too.
"""

import tempfile

from _continuous import said
from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[report_copies.dues]\nB = ["C"]\n'
PAY = "SET tidemark.request_id = 'pay-{0}'; INSERT INTO dues VALUES ('B', {0}) RETURNING id"
OLD, NEW = 900001, 900002


def repeat(id):
    answer = patiently(sites["A"], PAY.format(id), 5)
    rows = patiently(sites["A"], f"SET tidemark.max_lag = 0; SELECT id FROM dues WHERE port = 'B' AND id = {id}", 5)
    return answer in ([(id,)], "55T05") and rows != [(id,)], f"got {answer}, and has the rows {rows}"


with tempfile.TemporaryDirectory() as tmp:
    with cluster(TOML, "--memory", "128") as (folder, sites):
        patiently(sites["A"], "CREATE TABLE dues (port text, id int, note text, PRIMARY KEY (port, id))")
        patiently(sites["B"], "INSERT INTO dues SELECT 'B', g, md5(g::text) || md5((-g)::text) FROM generate_series(1, 30000) g")
        if patiently(sites["B"], PAY.format(OLD)) != [(OLD,)]:
            not_staged("there is no payment")
        tidemark(folder, "backup", f"{tmp}/first").check_returncode()
    with cluster(TOML, "--memory", "128") as (folder, sites):
        fault(folder, "thin", "C", "400")
        if (done := tidemark(folder, "restore", f"{tmp}/first")).returncode:
            not_staged(said(done))
        if patiently(sites["B"], PAY.format(NEW)) != [(NEW,)]:
            not_staged("there is no second payment")
        tidemark(folder, "backup", f"{tmp}/second").check_returncode()
        fault(folder, "kill", "B")
        fault(folder, "thin", "C", "0")
        if (
            done := tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--backup", f"{tmp}/second")
        ).returncode:
            not_staged(said(done))
        control, seen = repeat(NEW), repeat(OLD)
if control[0]:
    not_staged(f"the control's repeat {control[1]}")
verdict(seen[0], f"the restored payment's repeat {seen[1]}; that of the later one {control[1]}")
