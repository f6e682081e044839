"""`backup --without P` has P's write to a group's row, but not its request id. After the restore, which succeeds, the repeat takes effect twice.

Class: wrong
Promise: docs/backups.md: "a request that the backup has does not take effect again".
Cause: the survivor knows the request only by its receipt, and no backup had those.
Right outcome: the repeat gets 55T05 or 55T07, as it would at an heir. The control is a backup with P.
"""

import tempfile

from _limits import must, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nH = 1\nK = 1\nP = 1\n[links]\nH = { K = 5, P = 5 }\nK.P = 5\n[groups]\nG = ["H", "P"]\n'
SELL = "SET tidemark.request_id = 'desk-1'; UPDATE slots SET sold = sold + 1 WHERE port = 'G' RETURNING sold"

with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER) as (folder, sites):
        patiently(
            sites["P"],
            "CREATE TABLE slots (port text PRIMARY KEY, sold integer) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('G', 0)",
        )
        patiently(sites["P"], SELL), must(folder, "backup", f"{tmp}/with")
        must(folder, "fault", "kill", "P"), must(folder, "backup", f"{tmp}/without", "--without", "P")
    seen = {}
    for name in "with", "without":
        with cluster(CLUSTER) as (folder, sites):
            must(folder, "restore", f"{tmp}/{name}", "--accept"), patiently(sites["P"], SELL)
            seen[name] = patiently(sites["P"], "SELECT sold FROM slots WHERE port = 'G'")[0][0]
if seen["with"] != 1:
    not_staged(seen)
verdict(seen["without"] != 1, f"times sold after a repeat, by backup: {seen}")
