"""`retire --backup` stops before it loads rows, and is finished without the backup. Repeats are confirmed, although no write was kept.

Class: wrong
Promise: docs/request-ids.md: only if all its writes were kept does a repeat get the first answer.
Cause: ids are loaded before the gathering, and vouched for rows without a copy whether or not those were ever loaded.
Right outcome: 55T02 while the rows may yet come. Then 55T07, also for a request that the port had inherited, and after a restore.
"""

import tempfile

from _limits import must, patiently, said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10\n"
PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments VALUES ('B', 5) RETURNING id"
INHERITED = PAY.replace("'B'", "'C'").replace("'x'", "'y'")
RETIRE = ["retire", "B", "--heir", "A", "--yes", "--lost"]

with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER) as (folder, sites):
        sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, id int, note text, PRIMARY KEY (port, id))")
        patiently(sites["C"], "SET tidemark.max_lag = 0; SELECT FROM payments WHERE port = 'C'")
        sql(connect(sites["C"]), INHERITED), must(folder, "retire", "C", "--heir", "B", "--yes")
        patiently(sites["B"], PAY), must(folder, "backup", f"{tmp}/of-port")
        patiently(sites["A"], "ALTER TABLE payments DROP note"), must(folder, "fault", "kill", "B")
        "nothing is loaded" in (told := said(tidemark(folder, *RETIRE, "--backup", f"{tmp}/of-port"))) or not_staged(told)
        seen = [attempt(connect(sites["A"]), PAY)]
        must(folder, *RETIRE, "--accept"), must(folder, "backup", f"{tmp}/of-heir")
        seen += [patiently(sites["A"], it) for it in (PAY, INHERITED)]
    with cluster(CLUSTER) as (folder, sites):
        must(folder, "restore", f"{tmp}/of-heir")
        seen.append(patiently(sites["A"], PAY))
verdict(seen != ["55T02", "55T07", "55T07", "55T07"], f"before the acceptance, after it and after a restore: {seen}")
