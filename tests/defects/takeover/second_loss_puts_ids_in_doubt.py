"""A port is lost, and then its heir, each with a backup that has everything. The first port's requests then get 55T07.

Class: wrong
Promise: docs/request-ids.md: if all was kept, "it gets the first answer if ... the backup has the id".
Right outcome: the first answer at both heirs, as under d253b174.
"""

from _takeover import fault, patiently
from defaults import LOST, cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[report_copies.sales]\nP = ["H"]\n'
SALE = "SET tidemark.request_id = '1'; INSERT INTO sales VALUES ('P', 1) RETURNING n"
ROWS = "SET tidemark.max_lag = 0; SELECT n FROM sales WHERE port = 'P'"


def run(*words):
    if (done := tidemark(folder, *words)).returncode:
        not_staged(f"{words}: {done.stderr[-300:]}")


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, n integer, PRIMARY KEY (port, n))", 60)
    seen = [(patiently(sites["P"], SALE, 60), patiently(sites["H"], ROWS, 60))]
    for lost, heir in "PH", "HK":
        run("backup", f"{folder}-{lost}"), fault(folder, "kill", lost)
        run("retire", lost, "--heir", heir, "--backup", f"{folder}-{lost}", "--yes", "--accept", *LOST)
        seen.append((patiently(sites[heir], SALE, 60), patiently(sites[heir], ROWS, 60)))
    verdict(seen != [([(1,)], [(1,)])] * 3, f"(the answer, the rows) at P, H and K: {seen}")
