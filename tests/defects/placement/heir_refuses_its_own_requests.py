"""While a port hands over to its standby, the standby's own writes with a request id get `55T03` (P120).

"The port goes on selling while the heir is filled. Its rows take no writes for a few round trips." Nothing says that the heir's own do.
"""

import collections
import itertools
import threading

from common import attempt, cluster, connect, failed, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 150 }\nB = { C = 150 }\n[standby]\nB = "A"\n'
told, ids, done = collections.Counter(), itertools.count(), []

with cluster(TOML) as (folder, sites):
    sql(heir := connect(sites["A"]), "CREATE TABLE t (o text, k int, PRIMARY KEY (o, k))")
    (retiring := threading.Thread(target=lambda: done.append(tidemark(folder, "retire", "B", "--heir", "A", "--yes")))).start()
    while retiring.is_alive():
        told[attempt(heir, f"SET tidemark.request_id = 'r{(id := next(ids))}'; INSERT INTO t VALUES ('A', {id})")] += 1
if done[0].returncode:
    failed(done[0].stderr[-300:])
verdict(told["55T03"], f"the heir's own writes got {dict(told)}")
