"""`retire` takes a port's standby away in silence, and TRUNCATE then sends its client to the retired home of its table.

Class: promise
Promise: P51, and that `retire` says what it changes.
Right outcome: `retire` names the port, and the refusal names the heir.
"""

import psycopg2
from _takeover import patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nH = 1\n[links]\nP = { S = 5, H = 5 }\nS = { H = 5 }\n[standby]\nH = "S"\n'

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["S"], "CREATE TABLE rates (n integer PRIMARY KEY)", 60)
    done = tidemark(folder, "retire", "S", "--heir", "H", "--yes")
    if done.returncode:
        not_staged(done.stderr[-300:])
    try:
        refusal = str(sql(connect(sites["P"]), "TRUNCATE rates"))
    except psycopg2.Error as error:
        refusal = str(error)
    if "can rewrite" not in refusal:
        not_staged(refusal)
    is_named = "H loses its standby" in done.stderr
    verdict(not is_named or "only H can" not in refusal, f"H is named: {is_named}; TRUNCATE got {refusal!r}")
