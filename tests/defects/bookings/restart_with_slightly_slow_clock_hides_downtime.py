"""A port that restarts while it is cut off, with a clock that has lost less than its downtime, understates its lag by that much.

Class: wrong
Promise: docs/freshness.md: `max_lag` gives "A view this fresh" or `55T02`. docs/failures.md admits this case.
Cause: the node has the same disk and readings as after a shorter stop with a right clock. See
journal/bugs/restarted_port_with_slow_clock_passes_max_lag.md.
Right outcome: the lag is at least the age of the closing that the site lacks.
"""

import os
import time

from _clock_shift import library
from _takeover import fault, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = 'sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\nreport_copies.berths = { A = ["B"] }\n'
READ = "SELECT state FROM berths WHERE port = 'A'"
TABLE = "CREATE TABLE berths (port text, k int, state text, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1, 'open')"

with cluster(TOML, "--memory", "128") as (folder, sites):
    patiently(sites["A"], TABLE)
    if patiently(sites["B"], f"SET tidemark.max_lag = 0; {READ}") != [("open",)]:
        not_staged("B has no copy")
    fault(folder, "partition", "A", "B")
    fault(folder, "kill", "B")
    patiently(sites["A"], "UPDATE berths SET state = 'closed' WHERE port = 'A'")
    closed = time.monotonic()
    time.sleep(12)
    tidemark(folder, "fault", "start", "B", env=os.environ | {"LD_PRELOAD": library(f"{folder}/..", "B", -10)}).check_returncode()
    patiently(sites["B"], READ)
    b, age = connect(sites["B"]), time.monotonic() - closed
    if sql(b, READ) != [("open",)]:
        not_staged("B has the closing")
    lag = int(sql(b, "SHOW tidemark.lag_ms")[0][0]) / 1000
verdict(lag < age, f"the lag is {lag:.1f} s for a closing that is {age:.1f} s old")
