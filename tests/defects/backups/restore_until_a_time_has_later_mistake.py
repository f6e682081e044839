"""A site's clock trails the wall's, since it waits for a port that is paused. `restore --until TIME` has what it committed after TIME.

Class: wrong
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose".
Cause: a time was taken for a position.
Right outcome: the restored cluster lacks the mistake.
"""

import datetime
import glob
import time

from _continuous import becomes, is_saved, position, restored, said, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[copies.t]\nA = ["B"]
[settings]\norder = ["A", "B"]\nleave_behind = false\n[backup]\nto = "%s"\n"""

with store() as (path, url):
    with cluster(CLUSTER % url) as (folder, sites):
        sql(
            b := connect(sites["B"]),
            "CREATE TABLE t (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('B', 1)",
        )
        must(folder, "fault", "pause", "A")
        moment, segments = time.time(), len(glob.glob(f"{path}/*/B/*/log/*"))
        becomes(
            lambda: sql(b, "UPDATE t SET n = 1 WHERE port = 'B'") and len(glob.glob(f"{path}/*/B/*/log/*")) > segments + 1, 60
        ) or not_staged("B saves nothing")
        sql(b, "DELETE FROM t WHERE port = 'B'")
        int(position(b)[:16], 16) < moment * 1e6 or not_staged("B's clock does not trail")
        must(folder, "fault", "resume", "A")
        until = datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()
        is_saved(url, until, limit=60) or not_staged("that time is not saved")
    with restored(url, "--until", until) as (done, _, sites):
        rows = patiently(sites["B"], "SELECT n FROM t WHERE port = 'B'") if sites else said(done)
verdict(rows != [(1,)], f"restored to before the DELETE, B has {rows}")
