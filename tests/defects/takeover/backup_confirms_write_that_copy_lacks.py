"""An heir confirms a request whose id is in the lost port's backup, although the copy that is kept of its table ends before it.

Class: loss
Promise: P73 and P74. A repeat is told that it has committed only if it has taken effect.
Right outcome: that repeat gets 55T07, and that of an earlier request its first answer.
"""

from _takeover import fault, patiently
from defaults import LOST, cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[report_copies.sales]\nP = ["K"]\n'


def sell(site, number):
    return patiently(site, f"SET tidemark.request_id = '{number}'; INSERT INTO sales VALUES ('P', {number}) RETURNING n", 60)


def run(*words):
    if (done := tidemark(folder, *words)).returncode:
        not_staged(f"{words}: {done.stderr[-300:]}")


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, n integer, PRIMARY KEY (port, n))", 60)
    seen = [sell(sites["P"], 1), patiently(sites["K"], "SET tidemark.max_lag = 0; SELECT n FROM sales WHERE port = 'P'", 60)]
    fault(folder, "kill", "K")
    if [*seen, sell(sites["P"], 2)] != [[(1,)], [(1,)], [(2,)]]:
        not_staged("the first tries")
    run("backup", f"{folder}-backup", "--without", "K")
    fault(folder, "kill", "P"), fault(folder, "start", "K")
    run("retire", "P", "--heir", "H", "--backup", f"{folder}-backup", "--yes", "--accept", *LOST)
    repeats = [sell(sites["H"], number) for number in (1, 2)]
    verdict(repeats != [[(1,)], "55T07"], f"the repeats got {repeats}")
