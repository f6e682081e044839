"""If the names of a site's groups come to over 1,024 bytes, `each` changes the other sites' rows, and can never do that site's part.

Class: promise
Promise: docs/scope.md: `each` runs a statement "at every site, on that site's rows, and on each group's rows" once. The cluster file
  takes 10,000 groups. 70 with names of 14 letters are enough, and the port's own rows are left out with them.
Cause: `run` in crates/tidemark/src/commands/each.rs puts a site's whole share into `SET LOCAL tidemark.write_owners`, and a setting's
  value may have 1,024 bytes. `verdict` heeds only `0A000`, so the other parts commit. The advised `--resume` gets the same error.
Right outcome: every row is changed once, as in the control with 60 groups.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

UPDATE = "UPDATE pools SET cents = 100"


def backfill(count):
    groups = [f"LANE-ASIA-{k:04}" for k in range(count)]
    toml = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\n" + "".join(f'{name} = ["A", "B"]\n' for name in groups)
    with cluster(toml) as (folder, sites):
        ports = {name: connect(site) for name, site in sites.items()}
        sql(ports["A"], "CREATE TABLE pools (owner text, id int, cents int, PRIMARY KEY (owner, id))")
        for name, port in ports.items():
            sql(port, f"INSERT INTO pools VALUES ('{name}', 1, 0)")
        if (done := tidemark(folder, "each", UPDATE)).returncode:
            done = tidemark(folder, "each", UPDATE, "--resume", done.stdout.split()[1])
        cents = {name: sql(port, f"SELECT cents FROM pools WHERE owner = '{name}'")[0][0] for name, port in ports.items()}
        return cents, [line[line.find(": failed") :] for line in done.stdout.splitlines() if ": failed" in line]


if (control := backfill(60))[0] != {"A": 100, "B": 100}:
    not_staged(f"the control got {control}")
cents, said = backfill(70)
verdict(cents != control[0], f"after a run and its resumption the ports have {cents}. {said}")
