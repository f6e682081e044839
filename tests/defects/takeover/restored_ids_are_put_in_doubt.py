"""After a restore, `retire --backup` gives 55T07 for every restored request that wrote a copied table, although all is kept.
If the new cluster numbers its sites otherwise, the loss of one port does that to the ids of another, which is healthy.

Class: wrong
Promise: docs/request-ids.md: if all was kept, "it gets the first answer if ... the backup has the id"; "Ids survive ... a backup and restore".
Right outcome: each repeat gets its first answer, as under d253b174.
"""

import tempfile

from _takeover import fault, patiently
from defaults import LOST, cluster, not_staged, tidemark, verdict


def toml(names):
    links = "".join(f"{a} = {{ {', '.join(f'{b} = 5' for b in names[i + 1 :])} }}\n" for i, a in enumerate(names[:-1]))
    return "[sites]\n" + "".join(f"{it} = 1\n" for it in names) + f'[links]\n{links}[report_copies.sales]\n"*" = ["*"]\n'


def sell(site, n=1):
    return patiently(sites[site], f"SET tidemark.request_id = '{n}'; INSERT INTO sales VALUES ('P', {n}) RETURNING n", 60)


def run(*words):
    if (done := tidemark(folder, *words)).returncode:
        not_staged(f"{words}: {done.stderr[-300:]}")


with tempfile.TemporaryDirectory() as tmp:
    with cluster(toml("HKP"), "--memory", "128") as (folder, sites):
        patiently(sites["P"], "CREATE TABLE sales (port text, n integer, PRIMARY KEY (port, n))", 60)
        sell("P"), run("backup", f"{tmp}/first")
    seen = {}
    for names, lost, asked in ("HKP", "P", "H"), ("AHKP", "K", "P"):
        with cluster(toml(names), "--memory", "128") as (folder, sites):
            run("restore", f"{tmp}/first")
            # The second request, made after the restore, is the control.
            if (before := [sell("P"), sell("P", 2)]) != [[(1,)], [(2,)]]:
                not_staged(f"before the loss: {before}")
            run("backup", f"{tmp}/{lost}")
            patiently(sites["H"], "SET tidemark.max_lag = 0; SELECT * FROM sales", 60)
            fault(folder, "kill", lost)
            run("retire", lost, "--heir", "H", "--backup", f"{tmp}/{lost}", "--yes", "--accept", *LOST)
            seen[f"{lost} lost, asked at {asked}"] = [sell(asked), sell(asked, 2)]
verdict(any(it != [[(1,)], [(2,)]] for it in seen.values()), f"[restored request, control]: {seen}")
