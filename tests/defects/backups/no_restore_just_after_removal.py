"""A port hands over and is removed. No later position can be restored until every site has saved a new base.

Class: loss
Promise: docs/continuous-backups.md: `every` is "how much a disaster costs".
Cause: a restore never read a removed site's backup.
Right outcome: all rows come back, as if the disaster had come before those bases were finished.
"""

import glob
import os

from _continuous import await_saved, becomes, check, position, restored, said, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 3\n[links]\nA = { B = 10, C = 10 }\nB.C = 10\n[backup]\nto = "%s"\n'

with store() as (path, url):
    with cluster(CLUSTER % url) as (folder, sites):
        sql(a := connect(sites["A"]), "CREATE TABLE t (port text, n integer, PRIMARY KEY (port, n))"), await_saved(url, a)
        earlier = glob.glob(f"{path}/*/*/*/base/*")
        for port in "CB":
            patiently(sites[port], f"INSERT INTO t VALUES ('{port}', 1), ('{port}', 2)")
            must(folder, "retire", port, "--heir", "A", "--yes")
        sql(a, "DELETE FROM t WHERE n = 1; INSERT INTO t VALUES ('A', 3)")
        at = position(a)
        becomes(lambda: check(url).stdout.partition(" as of ")[2] > at, 60) or not_staged("A saves nothing")
    for base in set(glob.glob(f"{path}/*/*/*/base/*")) - set(earlier):
        os.remove(base)
    with restored(url) as (done, _, sites):
        rows = patiently(sites["A"], "SELECT * FROM t ORDER BY 1") if sites else said(done)
verdict(rows != [("A", 3), ("B", 2), ("C", 2)], f"restored: {rows}")
