#!/usr/bin/python3
"""C is lost. D goes on selling and saving, and is then lost too. `retire C D --backup URL` took D's rows only up to C's end."""

import itertools
import tempfile
import time

from common import cluster, connect, seconds_until_write, sql, tidemark, verdict

LINKS = "".join(f"{one}.{other} = 10\n" for one, other in itertools.combinations("ABCD", 2))
TOML = f"[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\n{LINKS}[backup]\nevery = '200ms'\n"


def sell(site, id, *without):
    """Returns once the sale can be restored."""
    seconds_until_write(sites[site], f"INSERT INTO t VALUES ('{site}', {id}) ON CONFLICT DO NOTHING", 20)
    position = sql(connect(sites[site]), f"SELECT FROM t WHERE o = '{site}' FOR UPDATE; SHOW tidemark.position")[0][0]
    while tidemark(folder, "restore", url, "--check", "--until", position, *without).stdout.count("as of") == 0:
        time.sleep(0.1)


with tempfile.TemporaryDirectory() as store, cluster(f"{TOML}to = '{(url := f'file://{store}')}'\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (o text, id int, PRIMARY KEY (o, id))")
    sell("D", 1), sell("C", 1)
    tidemark(folder, "fault", "kill", "C").check_returncode()
    time.sleep(1)
    sell("D", 2, "--without", "C")
    tidemark(folder, "fault", "kill", "D").check_returncode()
    done = tidemark(folder, "retire", "C", "D", "--heir", "A", "--backup", url, "--yes", "--accept", "--timeout", "60")
    rows = done.returncode or sql(connect(sites["A"]), "SET tidemark.max_lag = 0; SELECT * FROM t ORDER BY 1, 2")
    verdict(rows != [("C", 1), ("D", 1), ("D", 2)], f"the heir has {rows}: {' '.join(done.stderr.split())[-200:]}")
