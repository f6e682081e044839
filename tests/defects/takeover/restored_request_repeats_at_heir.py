"""A request that came through a restore takes effect twice at the heir of its port, if that is lost with no standby.

Class: wrong
Promise: P73, "A transaction with an id takes effect at most once".
Cause: a restore gives the holders the request's rows, but not its receipts (crates/core/src/run/receipts.rs).
Right outcome: the heir has one sale.
"""

import tempfile

from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nH = 1\n[links]\nP = { H = 5 }\n[copies.sales]\nP = ["H"]\n'
SALE = "SET tidemark.request_id = '1'; INSERT INTO sales VALUES ('P', gen_random_uuid())"
COUNT = "SET tidemark.max_lag = 0; SELECT count(*) FROM sales WHERE port = 'P'"

with tempfile.TemporaryDirectory() as backup:
    with cluster(CLUSTER, "--memory", "128") as (folder, sites):
        patiently(sites["P"], "CREATE TABLE sales (port text, id uuid, PRIMARY KEY (port, id))", 60)
        patiently(sites["P"], SALE, 60), tidemark(folder, "backup", backup, check=True)
    with cluster(CLUSTER, "--memory", "128") as (folder, sites):
        tidemark(folder, "restore", backup, check=True)
        if patiently(sites["H"], COUNT, 60) != [(1,)]:
            not_staged("the holder lacks the restored row")
        fault(folder, "kill", "P"), take_over(folder, "P", "H"), patiently(sites["H"], SALE, 60)
        count = patiently(sites["H"], COUNT, 60)
        verdict(count != [(1,)], f"the heir counts {count}")
