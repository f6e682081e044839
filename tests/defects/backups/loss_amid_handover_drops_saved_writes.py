"""A port is cut off during its handover, sells a slot, saves that and is lost. `retire --backup URL` opens the slot as free, with no warning.

Class: loss
Promise: docs/continuous-backups.md: a copy that ends before the port's last saved second "gets the later writes from the backup".
Cause: `extract_sites` asks `has_copy` of the placement that the unfinished change aims at, although the removal gives that up.
Right outcome: the heir has the sale. With `drop`, the change drops the copy. With `control`, it adds a copy of C.
"""

import subprocess
import sys
from pathlib import Path

from _continuous import await_saved, becomes, store
from _limits import must, patiently, said
from _steps import has_logged
from defaults import BIN, attempt, cluster, connect, not_staged, sql, verdict

SITES = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 150, C = 150 }\nB.C = 150\n[backup]\nto = "%s"\n[report_copies.slots]\n'
BUYER = "SET tidemark.max_lag = 0; SELECT buyer FROM slots WHERE port = 'B'"

with store() as (_, url), cluster(SITES % url + 'B = ["A"]\n', "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE slots (port text PRIMARY KEY, buyer text) WITH (tidemark.owner_column = port)")
    sql(b, "INSERT INTO slots VALUES ('B')"), patiently(sites["A"], BUYER)
    (file := Path(folder, "next.toml")).write_text(SITES % url + 'B = ["A"]\nC = ["A"]\n' * ("control" in sys.argv))
    must(folder, "fault", "slow", "C", "300")
    change = ["apply", file] if sys.argv[1:] else ["retire", "B", "--heir", "A", "--yes"]
    command = subprocess.Popen([BIN, *change, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    becomes(lambda: has_logged(sites["B"], "announce"), 60, 0.005) or not_staged("the change has not begun")
    command.kill(), must(folder, "fault", "partition", "B", "rest"), must(folder, "fault", "slow", "C", "0")
    attempt(b, "UPDATE slots SET buyer = 'first' WHERE port = 'B'") == 1 or not_staged("B sells no more")
    await_saved(url, b, "--without", "A", "--without", "C"), must(folder, "fault", "kill", "B")
    told = said(must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", url))
    buyer = patiently(sites["A"], BUYER)
verdict(buyer != [("first",)], f"the heir has {buyer}; retire says: {told}")
