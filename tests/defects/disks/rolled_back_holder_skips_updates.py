"""A site is back on an older disk, which lacks updates that it had confirmed as a holder. Its copy goes on without them.

Class: wrong
Promise: P27, that a copy has a prefix of its owner's updates.
Cause: the writer took all that a holder had once confirmed for needless, and went on from after it (`Sender::send`).
Right outcome: the copy comes to equal its writer's rows, although the writer has forgotten the deletions by then.
"""

import shutil
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.slots]\nB = ["A"]\n'
READ = "SET tidemark.max_lag = 0; SELECT n, sold FROM slots WHERE port = 'B' ORDER BY n LIMIT 5"
FILL = "INSERT INTO slots SELECT 'B', 10 * n + 1, 0 FROM generate_series(0, 20000) n ON CONFLICT DO NOTHING"
CHANGE = "DELETE FROM slots WHERE port = 'B' AND n > 1; INSERT INTO slots VALUES ('B', 2, 0); UPDATE slots SET sold = 1 WHERE port = 'B'"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(sites["B"], "CREATE TABLE slots (port text, n integer, sold integer, PRIMARY KEY (port, n))", 90)
    patiently(sites["B"], FILL, 90)
    if len(patiently(sites["A"], READ, 90)[0]) != 2:
        not_staged("A has no rows")
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    patiently(sites["B"], CHANGE, 90)
    if patiently(sites["A"], READ, 90) != [(1, 1), (2, 1)]:
        not_staged("A has not got the change")
    # So that B has trimmed its stream. If it has not, the case is only an easier one.
    time.sleep(12)
    fault(folder, "kill", "A,B"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), fault(folder, "start", "A,B")
    patiently(sites["B"], "INSERT INTO slots VALUES ('B', 3, 0) ON CONFLICT DO NOTHING", 90)
    seen = patiently(sites["A"], READ, 120)
    verdict(seen != [(1, 1), (2, 1), (3, 0)], f"an exact read at A gets {seen}")
