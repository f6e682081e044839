"""Two sessions hold one exclusive advisory lock, if `admin_sites` is changed and changed back, or is changed by a restart.

The second must be refused the lock, or the first must lose it and so be unable to write.
"""

import re
from pathlib import Path

from common import attempt, cluster, connect, connect_node, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[settings]\nscope = "all"\norder = ["A", "B"]\n'
PATIENT = "SET statement_timeout = '60s'"
LOCK = f"{PATIENT}; SELECT pg_try_advisory_lock(42)"


def apply(folder, admin_sites):
    file = Path(folder).with_name("new.toml")
    file.write_text(f"{TOML}admin_sites = {admin_sites}\n")
    tidemark(folder, "apply", str(file)).check_returncode()


def there_and_back(folder, site):
    apply(folder, ["B"])
    second = attempt(connect(site), LOCK)
    apply(folder, ["A", "B"])
    return second


def restart(folder, site):
    file = Path(folder, "resolved-cluster.toml")
    others = re.sub(r"admin_sites = \[[^]]*]\n", "", file.read_text())
    file.write_text(others.replace("[settings]", '[settings]\nadmin_sites = ["B"]'))
    for verb in "kill", "start":
        tidemark(folder, "fault", verb, "B").check_returncode()
    return attempt(connect_node(site, site["nodes"][0]), LOCK)


wrong = []
for change in there_and_back, restart:
    with cluster(TOML, "--memory", "128") as (folder, sites):
        a = connect(sites["A"])
        sql(a, f"{PATIENT}; CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
        if attempt(a, LOCK) != [(True,)]:
            not_staged("A did not give the lock")
        if change(folder, sites["B"]) == [(True,)] and attempt(a, "INSERT INTO t VALUES ('A')") == 1:
            wrong.append(change.__name__)
verdict(bool(wrong), f"A's session could write after B's had got its lock, in these cases: {wrong}")
