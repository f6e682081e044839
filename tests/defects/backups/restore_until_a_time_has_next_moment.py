"""`restore --until TIME` has a transaction that was committed just after TIME, at a site whose clock trails by a long link's delay.

Class: wrong
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose".
Cause: a commit had a position and no wall time. Segments have one, but only once for each `every`.
Right outcome: the restored cluster lacks the mistake, and has what the other site had committed just before TIME, at a higher position.
"""

import datetime
import time

from _continuous import is_saved, position, restored, said, store
from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 900\n[copies.t]\nA = ["B"]
[settings]\norder = ["A", "B"]\nlanes = "off"\n[backup]\nto = "%s"\n"""

with store() as (_, url):
    with cluster(CLUSTER % url) as (_, sites):
        patiently(
            sites["B"],
            "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('B')",
            60,
        )
        b = connect(sites["B"])
        patiently(sites["A"], "CREATE TABLE own (port text PRIMARY KEY) WITH (tidemark.owner_column = port)", 60)
        sql(a := connect(sites["A"]), "INSERT INTO own VALUES ('A')")
        moment = time.time()
        # A node reads the wall clock before it takes requests. This one commits nothing, and ends a turn that read it before the moment.
        sql(b, "DELETE FROM t WHERE port = 'B' AND _version < 0")
        sql(b, "DELETE FROM t WHERE port = 'B'")
        position(b) < position(a) or not_staged("B's clock does not trail")
        until = datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()
        is_saved(url, until, limit=60) or not_staged("that time is not saved")
    with restored(url, "--until", until) as (done, _, sites):
        sites or verdict(True, said(done))
        rows = [
            patiently(sites[site], f"SELECT * FROM {table} WHERE port = '{site}'") for site, table in (("B", "t"), ("A", "own"))
        ]
verdict(rows != [[("B",)], [("A",)]], f"restored to between the INSERT and the DELETE, the rows are {rows}")
