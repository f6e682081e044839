"""P hands over to H with no loss. Its group's last member is lost later, and the rows come from a full backup. P's request then runs again at H.

Class: wrong (a regression: d253b174 gives the first answer)
Promise: docs/request-ids.md: "Ids survive ... a live handover to an heir"; a request whose writes were all kept does not run again.
Cause: rows from a backup have no receipts, and the heir took the lack of one for the loss of the write.
Right outcome: the first answer, as before the loss (the control), from either kind of backup.
"""

import itertools

from _continuous import await_bases, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, verdict

LINKS = "".join(f"{a}.{b} = 5\n" for a, b in itertools.combinations("HKPX", 2))
CLUSTER = f'[sites]\nH = 1\nK = 1\nP = 1\nX = 1\n[links]\n{LINKS}[groups]\nG = ["P", "X"]\n'
SELL = "SET tidemark.request_id = 'desk-1'; UPDATE slots SET sold = sold + 1 WHERE port = 'G' RETURNING sold"


def repeat_after_loss(kind):
    with store() as (path, url), cluster(f'{CLUSTER}[backup]\nto = "{url}"\n') as (folder, sites):
        patiently(
            sites["P"],
            "CREATE TABLE slots (port text PRIMARY KEY, sold integer) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('G', 0)",
        )
        patiently(sites["P"], SELL), must(folder, "retire", "P", "--heir", "H", "--yes")
        if (before := patiently(sites["H"], SELL)) != [(1,)]:
            not_staged(f"after the handover: {before}")
        if kind == "folder":
            must(folder, "backup", url := f"{path}/../monday")
        else:
            await_bases(url, connect(sites["X"]), "UPDATE slots SET sold = sold WHERE port = 'G'")
        must(folder, "fault", "kill", "X")
        backup = ["--backup", url, *["--give-up-saved-writes"] * (kind == "folder")]
        must(folder, "retire", "X", "--heir", "H", *backup, "--yes", "--lost", "--accept")
        return patiently(sites["H"], SELL), patiently(sites["H"], "SELECT sold FROM slots WHERE port = 'G'")


seen = {kind: repeat_after_loss(kind) for kind in ("folder", "continuous")}
verdict(any(it != ([(1,)], [(1,)]) for it in seen.values()), f"(the repeat's answer, times sold) by backup: {seen}")
