"""Two restores of one backup give the same `_version` to different contents, so a compare-and-set from the first passes in the second.

Class: wrong
Promise: docs/continuous-backups.md: after a restore "a compare-and-set on an old one changes no row".
Cause: versions were lifted by the count of clusters that had saved to the URL, and a restored cluster saves nothing at first.
Right outcome: the second restore's versions are above the first's.
"""

from _continuous import await_saved, restored, said, store
from _limits import patiently
from defaults import cluster, connect, failed, sql, verdict

with store() as (_, url):
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (_, sites):
        sql(
            a := connect(sites["A"]),
            "CREATE TABLE t (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0)",
        )
        await_saved(url, a)
    versions = []
    for n in (1, 2):
        with restored(url) as (done, _, new):
            new or failed(said(done))
            patiently(new["A"], f"UPDATE t SET n = {n}")
            versions.append(sql(connect(new["A"]), "SELECT _version FROM t")[0][0])
verdict(not versions[0] < versions[1] < 2**53, f"the row's versions in the two restored clusters are {versions}")
