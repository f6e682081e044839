"""With 1,000 groups, `check` always fails on a healthy, idle cluster, and leaves many of their rows uncompared.

Class: promise
Promise: docs/runbook-data.md: `check` compares all copies. The cluster file takes 10,000 groups. The error blames a node that is
  "down or behind", and every node is up. `check --release` needs the same comparison.
Cause: `Pass::concurrency` (crates/core/src/compare/coordinator.rs) starts the walks of all owners at once, and a node answers
  `Unavailable` beyond `TASKS_MAX`, 256 (responder.rs). A walk has three tries, 250 ms apart, and then skips the rest of its table.
Right outcome: `check` passes, as in the control with 10 groups.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def checks(count):
    groups = [f"G{k}" for k in range(count)]
    toml = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\n" + "".join(f'{name} = ["A", "B"]\n' for name in groups)
    with cluster(toml) as (folder, sites):
        connection = connect(sites["A"])
        sql(connection, "CREATE TABLE pools (owner text, id int, PRIMARY KEY (owner, id))")
        sql(connection, "INSERT INTO pools VALUES " + ", ".join(f"('{name}', 1)" for name in groups))
        done = tidemark(folder, "check")
        return done.returncode, " ".join(done.stdout.split())


if (control := checks(10))[0]:
    not_staged(f"the control got {control}")
code, said = checks(1000)
verdict(code != 0, f"the check of 1,000 groups' rows exits with {code}: {said}")
