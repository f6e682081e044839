"""A request that changes only the schema leaves no receipt. A lost port's heir runs it again, which erases rows that were acknowledged since.

Class: loss
Promise: P73, and docs/request-ids.md: if all its writes were kept, a repeat at the heir gets the first answer or 55T05.
Right outcome: the repeat has no effect. The control's request also inserts a row.
"""

from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, verdict

CLUSTER = "[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n"
REQUESTS = {"rates": "TRUNCATE rates", "control": "TRUNCATE control; INSERT INTO control VALUES (0)"}


def send(site):
    return [patiently(sites[site], f"SET tidemark.request_id = '{name}'; {text}", 60) for name, text in REQUESTS.items()]


def rows():
    return [patiently(sites["H"], f"SET tidemark.max_lag = 0; SELECT n FROM {name} WHERE n > 0", 60) for name in REQUESTS]


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    for table in REQUESTS:
        patiently(sites["P"], f"CREATE TABLE {table} (n integer PRIMARY KEY); INSERT INTO {table} VALUES (1)", 60)
    firsts = send("P")
    for table in REQUESTS:
        patiently(sites["P"], f"INSERT INTO {table} VALUES (2)", 60)
    rows()
    fault(folder, "kill", "P"), take_over(folder, "P", "H")
    if (before := rows()) != [[(2,)]] * 2:
        not_staged(f"{firsts} left {before}")
    repeats = send("H")
    verdict(rows() != before, f"the repeat and its control got {repeats}, and left {rows()} of {before}")
