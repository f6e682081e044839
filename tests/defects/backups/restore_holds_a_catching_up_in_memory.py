"""A restore keeps in memory all that a site has saved in one catching up.

Class: crash
Promise: only the disk bounds the size of what is restored.
Cause: only the last of those segments says how far the site is complete, and a version waits until then.
Right outcome: 300 MB take less than 200 MB more than the time before them does.
"""

import os
import subprocess

from _continuous import await_saved, is_saved, position, store, store_down_for
from defaults import BIN, cluster, connect, failed, not_staged, sql, verdict


def peak_megabytes():
    command = [BIN, "restore", url, "--check"]
    _, code, usage = os.wait4(subprocess.Popen(command).pid, 0)
    return failed("the backup is not whole") if code else usage.ru_maxrss // 1000


with store() as (path, url):
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (_, sites):
        sql(
            a := connect(sites["A"]),
            "CREATE TABLE t (port text PRIMARY KEY, pad text) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', '')",
        )
        await_saved(url, a)
        before = peak_megabytes()
        with store_down_for(path, "A"):
            for n in range(1500):
                sql(a, f"UPDATE t SET pad = repeat(md5('{n}'), 6250) WHERE port = 'A'")
        is_saved(url, position(a), limit=180) or not_staged("the site has not caught up")
    after = peak_megabytes()
verdict(after - before >= 200, f"the check took {before} MB before, and {after} MB afterwards")
