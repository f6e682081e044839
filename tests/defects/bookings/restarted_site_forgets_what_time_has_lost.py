"""After a port whose clock is 8 s fast has been cut off, another that restarts as a whole understates its lag by up to that much.

Class: wrong
Promise: docs/failures.md: "Lags allow for clocks that differ ... and so do `max_lag` and the WARNING".
Cause: only the nodes' memory had how far the site's time had been ahead (crates/core/src/network_time.rs).
Right outcome: after each of two restarts, each node's lag is at least the age of the closing that the site lacks, and at most 3 s more.
"""

import os
import tempfile
import time

from _clock_shift import library
from _takeover import fault, patiently
from defaults import cluster, connect_node, not_staged, sql, verdict

TOML = 'sites = { A = 1, B = 3 }\nlinks = { A = { B = 20 } }\nreport_copies.berths = { A = ["B"] }\n'
READ = "SELECT state FROM berths WHERE port = 'A'"
TABLE = "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1, 'open')"

with tempfile.TemporaryDirectory() as tmp:
    os.environ["LD_PRELOAD"] = library(tmp, "A", 8)
    with cluster(TOML, "--memory", "128") as (folder, sites):
        patiently(sites["A"], TABLE)
        time.sleep(3)
        if patiently(sites["B"], f"SET tidemark.max_lag = 0; {READ}") != [("open",)]:
            not_staged("B has no copy")
        cut = time.monotonic()
        fault(folder, "partition", "A", "B")
        time.sleep(0.5)
        patiently(sites["A"], "UPDATE berths SET state = 'closed' WHERE port = 'A'")
        closed, seen = time.monotonic(), []
        for _ in range(2):
            time.sleep(5)
            fault(folder, "kill", "B")
            time.sleep(5)
            fault(folder, "start", "B")
            patiently(sites["B"], READ)
            time.sleep(2)
            for node in sites["B"]["nodes"]:
                b, least = connect_node(sites["B"], node), time.monotonic() - closed
                if sql(b, READ) != [("open",)]:
                    not_staged("B has the closing")
                seen.append((least, int(sql(b, "SHOW tidemark.lag_ms")[0][0]) / 1000, time.monotonic() - cut + 3))
shown = [f"{lag:.1f} s for a closing that is {least:.1f} s old" for least, lag, _ in seen]
verdict(any(not least <= lag <= most for least, lag, most in seen), f"the lags are {shown}")
