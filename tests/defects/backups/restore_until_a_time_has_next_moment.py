"""`restore --until TIME` has a transaction that was committed just after TIME, at a site whose clock trails by a long link's delay.

Class: wrong
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose".
Cause: a commit has a position and no wall time. Segments have one, but only once for each `every`.
Right outcome: the restored cluster lacks the mistake.
"""

import datetime
import time

from _continuous import is_saved, position, restored, said, store
from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 600\n[copies.t]\nA = ["B"]
[settings]\norder = ["A", "B"]\nlanes = "off"\n[backup]\nto = "%s"\n"""

with store() as (_, url):
    with cluster(CLUSTER % url) as (_, sites):
        patiently(sites["B"], "CREATE TABLE t (port text PRIMARY KEY); INSERT INTO t VALUES ('B')", 60)
        b = connect(sites["B"])
        moment = time.time()
        sql(b, "DELETE FROM t WHERE port = 'B'")
        int(position(b)[:16], 16) < moment * 1e6 or not_staged("B's clock does not trail")
        until = datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()
        is_saved(url, until, limit=60) or not_staged("that time is not saved")
    with restored(url, "--until", until) as (done, _, sites):
        rows = patiently(sites["B"], "SELECT * FROM t WHERE port = 'B'") if sites else said(done)
verdict(rows != [("B",)], f"restored to before the DELETE, B has {rows}")
