"""An heir, or its own heir, runs a request again although some or all of its writes have outlived the lost port.

Class: wrong
Promise: P73, "A transaction with an id takes effect at most once".
Right outcome: a request whose writes were all kept is confirmed, one that was lost runs, and one that was kept in part gets 55T07.
"""

from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, verdict

CLUSTER = (
    '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[copies.copied]\nP = ["H", "K"]\n'
    '[settings]\norder = ["P", "H", "K"]\n'
)
WRITES = {"kept": ["copied"], "half": ["copied", "private"], "lost": ["private"]}
COPIED = "SET tidemark.max_lag = 0; SELECT request FROM copied WHERE port = 'P' ORDER BY 1"


def statements(name):
    return "; ".join(f"INSERT INTO {table} VALUES ('P', gen_random_uuid(), '{name}') RETURNING 1" for table in WRITES[name])


def send(site, name, text=None):
    return patiently(site, f"SET tidemark.request_id = '{name}'; {text or statements(name)}", limit=60)


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    for table in "copied", "private":
        patiently(sites["P"], f"CREATE TABLE {table} (port text, id uuid, request text, PRIMARY KEY (port, id))", limit=60)
    firsts, rows = [send(sites["P"], name) for name in WRITES], [("half",), ("kept",)]
    if firsts != [[(1,)]] * 3 or any(patiently(sites[it], COPIED, limit=60) != rows for it in "HK"):
        not_staged(f"the first tries got {firsts}, or have not reached the holders")
    for lost, heir in ("P", "H"), ("H", "K"):
        fault(folder, "kill", lost), take_over(folder, lost, heir)
        site = sites[heir]
        seen = [send(site, name) for name in WRITES]
        seen += [send(site, "half", f"BEGIN; {statements('half')}"), send(site, "half", statements("kept"))]
        seen += [patiently(site, COPIED, limit=60), patiently(site, COPIED.replace("copied", "private"), limit=60)]
        if seen != ["55T05", "55T07", [(1,)], "55T07", "55T06", rows, [("lost",)]]:
            verdict(True, f"{heir} gave {seen}")
    verdict(False, "each heir told the three requests apart")
