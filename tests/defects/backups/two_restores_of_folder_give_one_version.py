"""Two restores of one `backup FOLDER` give the same `_version` to different contents.

Class: wrong
Promise: a compare-and-set on `_version` changes no row that has changed since it was read.
Cause: crates/tidemark/src/commands/backup/manifest.rs lifts the versions by a fixed step.
Right outcome: the versions differ.
"""

import tempfile

from _limits import must
from defaults import cluster, connect, sql, verdict

ONE = "[sites]\nA = 1\n"
with tempfile.TemporaryDirectory() as tmp:
    with cluster(ONE) as (folder, sites):
        sql(
            connect(sites["A"]),
            "CREATE TABLE t (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0)",
        )
        must(folder, "backup", f"{tmp}/saved")
    versions = []
    for n in (1, 2):
        with cluster(ONE) as (folder, sites):
            must(folder, "restore", f"{tmp}/saved")
            sql(a := connect(sites["A"]), f"UPDATE t SET n = {n}")
            versions.append(sql(a, "SELECT _version FROM t")[0][0])
verdict(versions[0] == versions[1], f"the row's versions in the two restored clusters are {versions}")
