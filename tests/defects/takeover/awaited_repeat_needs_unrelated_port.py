"""While a fellow member of a group is down, no repeat under `await_standby` is answered, although the standby has the request.

Class: promise
Promise: P74. The request wrote none of the group's rows, and new ones like it are answered meanwhile.
Right outcome: the first answer, as when the two ports share no group (run with `control`).
"""

import sys
import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, not_staged, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 5, K = 5 }\nS = { K = 5 }\n[standby]\nP = "S"\n'
GROUP = "" if "control" in sys.argv else '[groups]\nG = ["P", "K"]\n'


def sale(id):
    insert = "INSERT INTO sales VALUES ('P', gen_random_uuid()) RETURNING id"
    return f"SET tidemark.await_standby = on; SET tidemark.request_id = '{id}'; {insert}"


with cluster(CLUSTER + GROUP, "--memory", "128") as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, id uuid, PRIMARY KEY (port, id))", 60)
    fault(folder, "kill", "K")
    time.sleep(4)
    if isinstance(first := patiently(sites["P"], sale("old"), 60), str):
        not_staged(f"the sale got {first}")
    new, repeats = zip(
        *[[attempt(connect(sites["P"]), sale(id)) for id in (n, "old")] for n in range(3) if not time.sleep(2)], strict=True
    )
verdict(first not in repeats, f"with K down, new sales got {new}, and repeats of one that was answered got {repeats}")
