"""A holder is back on a disk from before a change of the schema. It never gets that change again, so its reseed never ends.

Class: promise
Promise: CHANGELOG: a site that has lost updates of its copies is sent them again. A node on an old disk catches up.
Cause: `CatchUp::note` only raises what a peer has adopted, so nothing is sent to it. `lacks_schema` then drops every chunk.
Right outcome: A has the new table and B's rows. `control` leaves out the change, and `restart` restarts B too.
"""

import shutil
import sys
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[copies.slots]\nB = ["A"]\n'
READ = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'B' ORDER BY n"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(
        sites["B"], "CREATE TABLE slots (port text, n integer, PRIMARY KEY (port, n)); INSERT INTO slots VALUES ('B', 1)", 90
    )
    patiently(sites["A"], READ, 90)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    if "control" not in sys.argv:
        patiently(sites["B"], "CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)", 90)
    patiently(sites["B"], "INSERT INTO slots VALUES ('B', 2) ON CONFLICT DO NOTHING", 90)
    if patiently(sites["A"], READ, 90) != [(1,), (2,)]:
        not_staged("A has not got the row")
    time.sleep(12)
    restarted = "A,B" if "restart" in sys.argv else "A"
    fault(folder, "kill", restarted), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), fault(folder, "start", restarted)
    seen = patiently(sites["A"], READ, 45)
    verdict(
        seen != [(1,), (2,)], f"an exact read at A gets {seen}, and the new table gives {patiently(sites['A'], 'TABLE notes', 1)}"
    )
