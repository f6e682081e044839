#!/usr/bin/python3
"""Rows that are written together with a change of a role reach their holder ahead of the transactions before them. The port is then lost.

The heir has the later row without the earlier update that made room for it, so two rows share a value of a UNIQUE column.
Cause: such a change had no fence, so `Delivery::clear` (crates/core/src/leader/schema/delivery.rs) proposed it, with
its rows, though a holder lacks the stream before it. Promise: each site shows a gap-free prefix of the committed updates (P27).
The transaction may be refused, though a change of roles alone may not, and the heir may have any prefix. `retire` only says that the copy may be incomplete.
"""
import os, signal, time
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 40, C = 40 }\nB = { C = 10 }\n[copies.t]\nB = ["C"]\n'
ROWS = "SELECT id, berth FROM t WHERE port = 'B' ORDER BY id"

with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b, c = (connect(sites[name]) for name in "ABC")
    sql(a, "CREATE TABLE t (port text, id integer, berth integer, PRIMARY KEY (port, id), UNIQUE (port, berth))")
    if seconds_until_write(sites["B"], "INSERT INTO t VALUES ('B', 1, 7) ON CONFLICT DO NOTHING", 20) is None:
        not_staged("B took no rows")
    while attempt(c, ROWS) != [(1, 7)]:
        time.sleep(0.05)
    tidemark(folder, "fault", "partition", "B", "C", check=True)
    if attempt(b, "UPDATE t SET berth = 8 WHERE port = 'B'") != 1:
        not_staged("B could not change its row")
    told = attempt(b, "CREATE ROLE pilot; INSERT INTO t VALUES ('B', 2, 7)")
    for change in "CREATE ROLE other", "GRANT SELECT ON t TO other", "REVOKE ALL ON t FROM other", "DROP ROLE other":
        if seconds_until_write(sites["B"], change, 30) is None:
            verdict(True, f"{change} needs only a majority, and gets {attempt(b, change)}")
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    tidemark(folder, "fault", "heal")
    retired = tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--timeout", "40")
    if retired.returncode != 0:
        failed(f"retire failed: {retired.stderr}")
    if "--accept" in retired.stdout:
        tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--accept", "--timeout", "40")
    rows = attempt(c, ROWS)
    if isinstance(rows, str):
        not_staged(f"the heir answers {rows}")
    verdict(rows not in ([(1, 7)], [(1, 8)], [(1, 8), (2, 7)]), f"the transaction got {told}, and the heir has these ids and berths: {rows}")
