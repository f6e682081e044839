"""After a restore, a request that was forwarded to a group takes effect a second time if it is repeated at the group's other
member.

Class: wrong
Promise: docs/backups.md: "a request that the backup has does not take effect again". docs/forwarding.md: attempts that "choose
the same owner, from any ports" take effect "once"; the exception for a dump is only for attempts that choose different owners.
Cause: a member knows of another's ids only by the receipts among the group's rows (`find_uses_elsewhere`,
crates/core/src/run/repeats.rs). Both kinds of restore drop those, and give the id only to the site that ran it. Their own
receipt (`receipt_for_restored`, run/receipts.rs) is under that site's name, where a repeat does not look.
Right outcome: the repeat gets the first answer or a refusal, and there is one booking, after a restore of a folder and of a
continuous backup. The control sends the same repeat to the cluster that was backed up.
"""

from _continuous import is_saved, position, restored, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[groups]\nPOOL = ["B", "C"]\n[accepts_writes]\nPOOL = ["A"]\n'
REQUEST = (
    "SET tidemark.request_id = 'box-17'; UPDATE slots SET sold = sold + 1 WHERE owner = 'POOL' AND voyage = 1 RETURNING sold"
)


def repeat_at_c(sites):
    """Its answer, and how many are sold."""
    c = connect(sites["C"])
    return attempt(c, REQUEST), sql(c, "SET tidemark.max_lag = 0; SELECT sold FROM slots WHERE owner = 'POOL'")[0][0]


with store() as (path, url), cluster(FILE + f'[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    b = connect(sites["B"])
    sql(b, "CREATE TABLE slots (owner text, voyage integer, sold integer, PRIMARY KEY (owner, voyage))")
    sql(b, "INSERT INTO slots VALUES ('POOL', 1, 0)")
    a = connect(sites["A"])
    if sql(a, REQUEST) != [(1,)] or not is_saved(url, position(a)):
        not_staged("the request was not saved")
    tidemark(folder, "backup", f"{path}/../monday").check_returncode()
    with cluster(FILE, "--memory", "256") as (new, new_sites):
        tidemark(new, "restore", f"{path}/../monday").check_returncode()
        from_folder = repeat_at_c(new_sites)
    with restored(url) as (_, _, new_sites):
        from_url = repeat_at_c(new_sites)
    control = repeat_at_c(sites)
    if control[1] != 1:
        not_staged(f"the control gave {control}")
verdict(
    from_folder[1] != 1 or from_url[1] != 1,
    f"the repeat's answer and the slots sold are {from_folder} after `restore FOLDER`, {from_url} after `restore URL`, and {control} with no restore",
)
