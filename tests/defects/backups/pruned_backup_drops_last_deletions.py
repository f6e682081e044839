"""A port is cut off for longer than `keep`. `retire --backup URL` misses its deletions, but confirms their requests, so a moved booking is there twice.

Class: wrong
Promise: docs/continuous-backups.md: a copy "gets the later writes from the backup". No transaction is applied in part.
Cause: with no base from before the cut, `versions_between` reads a later one, which has no deletions. `continue_copies` is not told.
Right outcome: one booking, or 55T07. With `control`, `keep` is the default.
"""

import sys
import time

from _continuous import store
from _limits import must, patiently, said
from defaults import cluster, connect, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[report_copies.bookings]\nB = ["A"]\n[backup]\nto = "%s"\nbase_every = "2s"\n'
ROWS = "SET tidemark.max_lag = 0; SELECT slot FROM bookings WHERE port = 'B' ORDER BY slot"
MOVE = "SET tidemark.request_id = 'move'; UPDATE bookings SET slot = 2 WHERE port = 'B' AND slot = 1 RETURNING slot"

with store() as (_, url), cluster(CLUSTER % url + 'keep = "4s"\n' * ("control" not in sys.argv)) as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE bookings (port text, slot int, PRIMARY KEY (port, slot))")
    sql(b, "INSERT INTO bookings VALUES ('B', 1)"), patiently(sites["A"], ROWS)
    must(folder, "fault", "partition", "B", "A"), sql(b, MOVE), time.sleep(30)
    must(folder, "fault", "kill", "B")
    told = said(must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept"))
    repeat, rows = (patiently(sites["A"], it) for it in (MOVE, ROWS))
verdict(rows != [(2,)] and repeat != "55T07", f"the repeat gets {repeat}, and the heir has {rows}. {told}")
