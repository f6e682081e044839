"""`retire --lost` gives up a port that runs, because the only other site restarts while the command listens for it.

Class: promise
Promise: `retire --help`: `--lost` gives up a port's writes only "if no other site hears from it".
Cause: time in which no other site had a leader counted as the port's silence.
Right outcome: the port hands over, and the heir has its row that had no copy.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _limits import must, patiently
from defaults import attempt, cluster, connect, tidemark, verdict

CLUSTER = """
sites = { A = 1, B = 1 }
links = { A = { B = 20 } }
"""

with cluster(CLUSTER) as (folder, sites), ThreadPoolExecutor(1) as pool:
    patiently(sites["A"], "CREATE TABLE notes (port text, k int, PRIMARY KEY (port, k))")
    patiently(sites["B"], "INSERT INTO notes VALUES ('B', 1)")
    retire = ["retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--timeout", "60"]
    first = pool.submit(tidemark, folder, *retire)
    # The command listens for 3 s, and trusts nothing that it hears in the first half.
    time.sleep(0.6)
    must(folder, "fault", "kill", "A")
    time.sleep(3.2)
    must(folder, "fault", "start", "A")
    if first.result().returncode:
        must(folder, *retire)
    rows = attempt(connect(sites["A"]), "SELECT k FROM notes WHERE port = 'B'")
verdict(rows != [(1,)], f"the heir has {rows}")
