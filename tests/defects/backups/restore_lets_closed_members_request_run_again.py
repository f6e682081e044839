"""A request that wrote a group's rows at a member which was then closed takes effect a second time at the remaining member after
a backup and restore, if the closed port's heir is no member of the group.

Class: wrong
Promise: a transaction with a request id takes effect at most once. docs/request-ids.md: "Ids survive failovers, a backup and
restore, and a live handover to an heir". journal/bugs/restore_lets_group_request_run_again.md is the case without the handover.
Cause: `uses_among_rows_of` (crates/core/src/run/repeats.rs) looks for restored ids only at the group's authors in the new cluster and
their heirs, and that cluster does not know that B was one. journal/a-model-of-request-ids.md admits it; the manual does not.
Right outcome: the repeat is refused, or gets the first answer, and one box is leased.
The control repeats it at the same member after the handover, but before the restore.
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
    tidemark(folder, "retire", "B", "--heir", "A", "--yes").check_returncode()
    if (control := repeat(sites["C"]))[1] != [(1,)]:
        not_staged(f"before the restore the repeat gave {control}")
    tidemark(folder, "backup", saved := f"{folder}/../saved").check_returncode()
    tidemark(folder, "down").check_returncode()
    with cluster(open(f"{folder}/resolved-cluster.toml").read(), "--memory", "256") as (new, sites):
        tidemark(new, "restore", saved).check_returncode()
        answer, leased = repeat(sites["C"])
verdict(leased != [(1,)], f"before the restore the repeat gave {control[0]}; after it {answer}, and {leased} boxes are leased")
