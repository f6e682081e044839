"""A request wrote only a group's rows, which outlive the port. An heir outside the group has no receipt, and runs it again.

Class: wrong
Promise: P73, and docs/request-ids.md: "as for a group's rows that it does not hold", a repeat "gets 55T07, and does not run".
Right outcome: 55T05 or 55T07, and no second sale. The control's heir is the group's other member.
"""

from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, verdict

CLUSTER = (
    '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[groups]\nEAST = ["P", "K"]\nWEST = ["H", "K"]\n'
)
# Each port sells from the pool of its region.
POOLS = {"regional": "CASE current_setting('tidemark.site') WHEN 'H' THEN 'WEST' ELSE 'EAST' END", "named": "'EAST'"}
ROWS = "SET tidemark.max_lag = 0; SELECT * FROM sales WHERE port IN ('EAST', 'WEST') ORDER BY 1, 2"


def run(heir):
    with cluster(CLUSTER, "--memory", "128") as (folder, sites):
        texts = [f"SET tidemark.request_id = '{it}'; INSERT INTO sales VALUES ({pool}, '{it}')" for it, pool in POOLS.items()]
        patiently(sites["P"], "CREATE TABLE sales (port text, request text, PRIMARY KEY (port, request))", 60)
        firsts, before = [patiently(sites["P"], it, 60) for it in texts], patiently(sites["K"], ROWS, 60)
        if firsts != [1, 1] or len(before) != 2:
            not_staged(f"{firsts}, {before}")
        fault(folder, "kill", "P"), take_over(folder, "P", heir)
        repeats, after = [patiently(sites[heir], it, 60) for it in texts], patiently(sites["K"], ROWS, 60)
        return after != before or not set(repeats) <= {"55T05", "55T07"}, f"the repeats got {repeats}, and left {after}"


if (control := run("K"))[0]:
    not_staged(f"the control: {control[1]}")
verdict(*run("H"))
