"""`retire --backup` loads no row of a table in `public` whose name has a dot, exits 0, and the heir confirms the request that wrote it.

Class: loss
Promise: docs/lost-port.md: from the backup come the rows that nobody had a copy of. docs/request-ids.md: the first answer only if all
its writes were kept.
Cause: the catalog calls "sales.v2" `public.sales.v2`, and the manifest calls it `"sales.v2"`. `is_named` (crates/tidemark/src/commands/
retire/from_backup.rs:367) strips the quotes, so the two never match: `load` skips the table, `require_none_renamed` sees nothing
amiss, and `is_loaded` (line 146) settles the ids. It also takes that table for table v2 of a schema sales.
Control: the table sales_v2, in the same run.
"""

from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

NAMES = ["sales_v2", '"sales.v2"']
SELL = "SET tidemark.request_id = 'sale{0}'; INSERT INTO {1} VALUES ('B', 1) RETURNING random()"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n") as (folder, sites):
    sql(b := connect(sites["B"]), "; ".join(f"CREATE TABLE {it} (port text, n int, PRIMARY KEY (port, n))" for it in NAMES))
    first = [sql(b, SELL.format(*it)) for it in enumerate(NAMES)]
    must(folder, "backup", f"{folder}/../monday"), must(folder, "fault", "kill", "B")
    must(folder, "retire", "B", "--heir", "A", "--backup", f"{folder}/../monday", "--yes", "--lost", "--accept")
    confirmed = [patiently(sites["A"], SELL.format(*it)) == first[it[0]] for it in enumerate(NAMES)]
    rows = [patiently(sites["A"], f"SELECT n FROM {it} WHERE port = 'B'") for it in NAMES]
rows[0] == [(1,)] and confirmed[0] or not_staged(f"the control has {rows[0]}")
verdict(rows[1] != [(1,)], f"{NAMES} have the rows {rows}; their repeats get the first answers: {confirmed}")
