"""Two sessions hold one exclusive advisory lock, once a change of `admin_sites` has made another site the one that gives them.

The second must be refused the lock, or the first must lose it and so be unable to write.
"""

from pathlib import Path

from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[settings]\nscope = "all"\norder = ["A", "B"]\n'
LOCK = "SELECT pg_try_advisory_lock(42)"

with cluster(TOML, "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    for connection in a, b:
        sql(connection, "SET statement_timeout = '60s'")
    sql(a, "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    if attempt(a, LOCK) != [(True,)]:
        not_staged("A did not give the lock")
    file = Path(folder).with_name("new.toml")
    file.write_text(f'{TOML}admin_sites = ["B"]\n')
    tidemark(folder, "apply", str(file)).check_returncode()
    second, write = attempt(b, LOCK), attempt(a, "INSERT INTO t VALUES ('A')")
    verdict(second == [(True,)] and write == 1, f"B's session got {second}, and then the write of A's gave {write}")
