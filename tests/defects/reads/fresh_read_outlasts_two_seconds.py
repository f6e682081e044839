"""Beside a slow port, a small read under `max_lag = 0` waits for over 3 s, although waits for other nodes end after 2 s in all.

Class: promise
Promise: docs/limits.md: "Without `statement_timeout`, a statement's waits for other nodes end after 2 s in all." Its exceptions are
large writes and DDL.
Cause: each state of the transaction gets its own 2 s. `Running` first waits for the copy, and only then does `Transaction::doubt`
(crates/session/src/transaction/states/confirming.rs) have the leader ask the writer, with a new deadline from `Gateway::submit`.
Right outcome: the rows or `55T02`, after about 2 s at most.
The control is the same read before the port is slow.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = 'sites = { A = 1, B = 1 }\nlinks = { A = { B = 40 } }\ncopies.berths = { A = ["B"] }\n'


def seconds_to_read(connection):
    began = time.monotonic()
    attempt(connection, "SELECT * FROM berths WHERE port = 'A'")
    return round(time.monotonic() - began, 1)


with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE berths (port text, k int, PRIMARY KEY (port, k)); INSERT INTO berths VALUES ('A', 1)")
    b = connect(sites["B"])
    sql(b, "SET tidemark.max_lag = 0")
    if (control := seconds_to_read(b)) > 1:
        not_staged(f"with no fault the read took {control} s")
    tidemark(folder, "fault", "slow", "A", "1600").check_returncode()
    time.sleep(3)
    took = [seconds_to_read(b) for _ in range(3)]
    verdict(min(took) > 2.7, f"beside a port that is 1.6 s slow the reads took {took} s, and with no fault {control} s")
