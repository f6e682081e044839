"""In a cluster from format 10, a second port is lost while the first one's rows wait for their backup. `retire --backup` opens them empty.

Class: loss
Promise: docs/lost-port.md: "From the backup come ... the rows that nobody had a copy of".
Cause: only the lineage of format 11 remembered which rows of the first loss had no copy.
Right outcome: the heir has both ports' rows, and confirms the first one's request.
"""

from _format_10 import OLD_IDS, cluster_from_format_10
from _limits import must, patiently
from _lost import RETIRE
from defaults import not_staged, verdict

PAY = "SET tidemark.request_id = '{0}'; INSERT INTO dues VALUES ('{0}') RETURNING port"

with cluster_from_format_10() as (folder, sites):
    patiently(sites["A"], "CREATE TABLE dues (port text PRIMARY KEY) WITH (tidemark.owner_column = port)", 60)
    for site in "BC":
        patiently(sites[site], f"SET tidemark.max_lag = 0; SELECT FROM dues WHERE port = '{site}'", 60)
        patiently(sites[site], PAY.format(site), 60) == [(site,)] or not_staged("there is no payment")
    must(folder, "backup", saved := f"{folder}/../saved")
    must(folder, "fault", "kill", "B"), must(folder, *RETIRE, OLD_IDS), must(folder, "fault", "kill", "C")
    must(folder, "retire", "C", "--heir", "A", "--yes", "--lost", "--backup", saved, "--accept", OLD_IDS)
    rows = patiently(sites["A"], "SELECT port FROM dues WHERE port IN ('B', 'C') ORDER BY port")
    repeat = patiently(sites["A"], PAY.format("B"))
verdict((rows, repeat) != ([("B",), ("C",)], [("B",)]), f"the heir has {rows}, and the repeat gets {repeat}")
