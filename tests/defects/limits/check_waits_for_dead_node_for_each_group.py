"""With one dead node at the port that writes the groups' rows, another port's `check` waits for that node anew for every eight groups.

Class: promise. That is about 1.7 s for each group, so half an hour for a thousand. At d35c3701 it waited once for all.
Promise: docs/monitoring.md: "`check` compares at full speed", and it is what to run "to see what cannot be compared". The fix for many
groups says that walks "that have yet to begin do not wait for a node that the check has given up".
Cause: `Pass::step` (crates/core/src/compare/coordinator.rs) passes a silent node on to later walks only if it, or its site, is in
`not_compared`. One node of another site never is, since the retry gets its answer from the other two.
Right outcome: the dead node costs one wait, of some 10 s.
The control is the same check with every node up.
"""

import time

from defaults import cluster, connect, leader, not_staged, sql, tidemark, verdict

GROUPS = [f"G{k}" for k in range(48)]
TOML = "[sites]\nA = 3\nB = 1\n[links]\nA = { B = 2 }\n[groups]\n" + "".join(f'{name} = ["A", "B"]\n' for name in GROUPS)


def seconds_for_check():
    began = time.monotonic()
    if (done := tidemark(folder, "check", "--site", "B")).returncode:
        not_staged(done.stdout + done.stderr)
    return round(time.monotonic() - began, 1)


with cluster(TOML) as (folder, sites):
    connection = connect(sites["A"])
    for table in ("pools", "quotas", "prices"):
        sql(connection, f"CREATE TABLE {table} (owner text, id int, PRIMARY KEY (owner, id))")
        sql(connection, f"INSERT INTO {table} VALUES " + ", ".join(f"('{name}', 1)" for name in GROUPS))
    control = seconds_for_check()
    leading = leader(folder, "A", sites["A"]["nodes"])
    tidemark(folder, "fault", "kill", next(node for node in sites["A"]["nodes"] if node != leading)["name"]).check_returncode()
    seen = seconds_for_check()
    verdict(seen > 2 * control + 35, f"the check of {len(GROUPS)} groups took {seen} s with a dead node, and {control} s without")
