"""A lost port's request, whose write is lost, gets 55T07 at its heir. Once that heir has handed over, the repeat is told that it succeeded.

Class: loss (a sale is confirmed that no row has)
Promise: docs/request-ids.md, "After a port is lost": a repeat gets its first answer only if all its writes were kept.
Cause: the bare receipt of a restored id names no parts, so it counted as kept, and overruled the doubt of the id's own row.
Right outcome: 55T07 again, as at the first heir (the control).
"""

import tempfile

from _limits import must, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nP = 1\nH = 1\nK = 1\n[links]\nP = { H = 5, K = 5 }\nH = { K = 5 }\n[report_copies.sales]\nP = ["K"]\n'
SELL = "SET tidemark.request_id = 'desk-1'; INSERT INTO sales VALUES ('P', 1) RETURNING n"
ROWS = "SELECT n FROM sales WHERE port = 'P'"

with tempfile.TemporaryDirectory() as tmp, cluster(CLUSTER) as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, n integer, PRIMARY KEY (port, n))")
    patiently(sites["K"], f"SET tidemark.max_lag = 0; {ROWS}"), must(folder, "fault", "kill", "K")
    patiently(sites["P"], SELL), must(folder, "backup", f"{tmp}/monday", "--without", "K")
    must(folder, "fault", "kill", "P"), must(folder, "fault", "start", "K")
    must(folder, "retire", "P", "--heir", "H", "--backup", f"{tmp}/monday", "--yes", "--lost", "--accept")
    if (first := patiently(sites["H"], SELL)) != "55T07":
        not_staged(f"the first heir says {first}")
    must(folder, "retire", "H", "--heir", "K", "--yes")
    answer, rows = patiently(sites["K"], SELL), patiently(sites["K"], ROWS)
verdict(answer != "55T07" and not rows, f"the first heir said 55T07; the next answers {answer}, and has the rows {rows}")
