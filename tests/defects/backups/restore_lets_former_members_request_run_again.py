"""A request that wrote a group's rows at a member which then left the group by `apply` takes effect a second time at a remaining
member after a backup and restore.

Class: wrong
Promise: docs/request-ids.md: "Ids survive failovers, a backup and restore".
Cause: `possible_authors` (crates/core/src/run/repeats.rs) knew only the new cluster's members and its retired sites. A backup did
not say who else had been a member.
Right outcome: the repeat is refused, or gets the first answer, and one box is leased: after the restore of a folder, of a continuous
backup, and of a restored cluster's backup, and also in a group that has one member left. An id that only D has used, which was never a
member, still runs there.
The control repeats it at the same member after the change, but before the restore.
"""

import time

from _continuous import is_saved, position, restored, store
from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

LINKS = "[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5\n"
TOML = f'[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n{LINKS}[groups]\nG = ["B", "C"]\nH = ["C", "B"]\n'
CHANGED = TOML.replace('["B", "C"]', '["A", "C"]').replace('["C", "B"]', '["C"]')
LEASE = "SET tidemark.request_id = '{}'; UPDATE pool SET leased = leased + 1 WHERE port = '{}'"


def repeat(site, group, name=None):
    count = f"SELECT leased FROM pool WHERE port = '{group}'"
    patiently(site, count)
    return attempt(connect(site), LEASE.format(name or f"lease-{group}", group)), patiently(
        site, f"SET tidemark.max_lag = 0; {count}"
    )


def repeat_both(sites):
    time.sleep(1)
    return [repeat(sites["C"], group) for group in "GH"]


seen = {}
with store() as (path, url), cluster(TOML + (backup := f'[backup]\nto = "{url}"\n'), "--memory", "256") as (folder, sites):
    patiently(sites["A"], "CREATE TABLE pool (port text, n integer, leased integer, PRIMARY KEY (port, n))")
    for site, owner in [("B", "G"), ("B", "H"), ("D", "D")]:
        patiently(sites[site], f"INSERT INTO pool VALUES ('{owner}', 1, 0)")
        patiently(sites[site], LEASE.format(f"lease-{owner}", owner))
    with open(changed := f"{folder}/../changed.toml", "w") as file:
        file.write(CHANGED + backup)
    tidemark(folder, "apply", changed).check_returncode()
    control = repeat_both(sites)
    if any(leased != [(1,)] for _, leased in control):
        not_staged(f"before the restore the repeats gave {control}")
    sql(at_d := connect(sites["D"]), "UPDATE pool SET leased = 1 WHERE port = 'D'")
    if not is_saved(url, position(at_d)):
        not_staged("the change was not saved")
    tidemark(folder, "backup", saved := f"{folder}/../saved").check_returncode()
    tidemark(folder, "down").check_returncode()
    with restored(url) as (_, _, sites):
        seen["restore URL"] = repeat_both(sites)
    for name in "restore FOLDER", "a second restore":
        with cluster(CHANGED, "--memory", "256") as (new, sites):
            tidemark(new, "restore", saved).check_returncode()
            seen[name] = repeat_both(sites)
            tidemark(new, "backup", saved := f"{saved}-again").check_returncode()
            other = repeat(sites["C"], "G", "lease-D")
verdict(
    any(leased != [(1,)] for both in seen.values() for _, leased in both) or other[1] != [(2,)],
    f"(answer, boxes leased) in each group: {seen}; under D's id: {other}",
)
