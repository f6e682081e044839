"""A request that wrote a group's rows at a member which then left the group by `apply` takes effect a second time at a remaining
member after a backup and restore.

Class: wrong
Promise: docs/request-ids.md: "Ids survive failovers, a backup and restore".
Cause: `possible_authors` (crates/core/src/run/repeats.rs) knows only the new cluster's members and its retired sites. A backup does
not say who else has been a member.
Right outcome: the repeat is refused, or gets the first answer, and one box is leased.
The control repeats it at the same member after the change, but before the restore.
"""

import time

from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[groups]\nG = ["B", "C"]\n'
LEASE = "SET tidemark.request_id = 'lease-1'; UPDATE pool SET leased = leased + 1 WHERE port = 'G'"


def repeat(site):
    patiently(site, "SELECT leased FROM pool WHERE port = 'G'"), time.sleep(1)
    return attempt(connect(site), LEASE), patiently(site, "SET tidemark.max_lag = 0; SELECT leased FROM pool WHERE port = 'G'")


with cluster(TOML, "--memory", "256") as (folder, sites):
    patiently(sites["A"], "CREATE TABLE pool (port text, n integer, leased integer, PRIMARY KEY (port, n))")
    patiently(sites["B"], "INSERT INTO pool VALUES ('G', 1, 0)"), patiently(sites["B"], LEASE)
    with open(changed := f"{folder}/../changed.toml", "w") as file:
        file.write(TOML.replace('["B", "C"]', '["A", "C"]'))
    tidemark(folder, "apply", changed).check_returncode()
    if (control := repeat(sites["C"]))[1] != [(1,)]:
        not_staged(f"before the restore the repeat gave {control}")
    tidemark(folder, "backup", saved := f"{folder}/../saved").check_returncode()
    tidemark(folder, "down").check_returncode()
    with cluster(open(f"{folder}/resolved-cluster.toml").read(), "--memory", "256") as (new, sites):
        tidemark(new, "restore", saved).check_returncode()
        answer, leased = repeat(sites["C"])
verdict(leased != [(1,)], f"before the restore the repeat gave {control[0]}; after it {answer}, and {leased} boxes are leased")
