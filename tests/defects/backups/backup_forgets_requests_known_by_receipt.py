"""A lost port's request, which its heir knows to have committed (55T05), takes effect twice once its rows have come back from a backup.

Class: wrong
Promise: docs/request-ids.md: "Ids survive ... a backup and restore", and a request whose writes "were kept" does not run again at the heir.
  docs/backups.md: "a request that the backup has does not take effect again". docs/continuous-backups.md: request ids are "As they were".
Cause: an heir that was no standby knows the request only by its receipts, and no backup had those.
Right outcome: the repeat gets 55T05 or 55T07, and each sale counts once. The control gives P a standby.
"""

import itertools

from _continuous import await_bases, restored, said, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, failed, not_staged, verdict

LINKS = "".join(f"{a}.{b} = 5\n" for a, b in itertools.combinations("HKLP", 2))
CLUSTER = f'[sites]\nH = 1\nK = 1\nL = 1\nP = 1\n[links]\n{LINKS}[report_copies.slots]\nP = ["H"]\n'
SELL = "SET tidemark.request_id = 'desk-{}'; UPDATE slots SET sold = sold + 1 WHERE port = 'P' RETURNING sold"
COUNT = "SELECT sold FROM slots WHERE port = 'P'"
# More than one page of ids.
SALES = 1100


def repeat(site):
    answer, connection = patiently(site, SELL.format(0)), connect(site)
    for number in range(1, SALES):
        if isinstance(told := attempt(connection, SELL.format(number)), str) and told != answer:
            patiently(site, SELL.format(number))
    return answer, patiently(site, COUNT)[0][0] / SALES


def run(more):
    seen = {}
    with store() as (path, url), cluster(f'{CLUSTER}{more}[backup]\nto = "{url}"\n') as (folder, sites):
        patiently(
            sites["P"],
            "CREATE TABLE slots (port text PRIMARY KEY, sold integer) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('P', 0)",
        )
        repeat(sites["P"]), patiently(sites["H"], f"SET tidemark.max_lag = 0; {COUNT}")
        must(folder, "fault", "kill", "P")
        must(folder, "retire", "P", "--heir", "H", "--yes", "--lost", "--accept", "--give-up-saved-writes")
        if (at_heir := repeat(sites["H"])) not in [("55T05", 1), ([(1,)], 1)]:
            not_staged(f"at the heir: {at_heir}")
        must(folder, "backup", f"{path}/../monday")
        await_bases(url, connect(sites["H"]), "UPDATE slots SET sold = sold WHERE port = 'P'")
        with restored(url) as (done, _, new):
            seen["restore URL"] = repeat((new or failed(said(done)))["H"])
        with cluster('[sites]\nH = 1\n[retired]\nP = "H"\n') as (other, new):
            must(other, "restore", f"{path}/../monday")
            seen["restore FOLDER"] = repeat(new["H"])
        must(folder, "fault", "kill", "H")
        must(folder, "retire", "H", "--heir", "K", "--backup", url, "--yes", "--lost", "--accept")
        seen["retire H --backup URL"] = repeat(sites["K"])
    return seen


control = run('[standby]\nP = "H"\n')
if any(count != 1 for _, count in control.values()):
    not_staged(f"with a standby: {control}")
seen = run("")
verdict(any(count != 1 for _, count in seen.values()), f"(the repeat's answer, times sold) after the heir had said 55T05: {seen}")
