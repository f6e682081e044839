"""`each` did a group's rows at A, and failed at B. B then took A's place in the group, and `--resume` did those rows again."""

import re
from pathlib import Path

from common import seconds_until_write
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[groups]\nG = ['{}']\n"
RAISE = "UPDATE t SET n = n + 1 / d"

with cluster(TOML.format("A")) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE t (o text PRIMARY KEY, n int, d int) WITH (tidemark.owner_column = o); INSERT INTO t VALUES ('G', 0, 1)")
    seconds_until_write(sites["B"], "INSERT INTO t VALUES ('B', 0, 0)", 20)
    first = tidemark(folder, "each", RAISE)
    if "not done at B." not in first.stderr:
        not_staged(first.stdout + first.stderr)
    sql(b, "UPDATE t SET d = 1 WHERE o = 'B'")
    (path := Path(folder).parent / "next.toml").write_text(TOML.format("B"))
    tidemark(folder, "apply", path).check_returncode()
    second = tidemark(folder, "each", RAISE, "--resume", re.search(r"Run (\S+)", first.stdout)[1])
    rows = sql(b, "SET tidemark.max_lag = 0; SELECT n FROM t WHERE o = 'G'")
    verdict(rows != [(1,)], f"the group's row was raised {rows[0][0]} times: {second.stderr.strip()}")
