"""A site that dies at the step `switch` of a change that leaves it the only writer of some rows, and comes back on a disk from before the
change, serves without those rows' confirmed writes, and sells a sold slot again. The holder B has the sale, and hears from it at once.

It is the heir of a port that closes, or the member that is left in a group. The others settle the change while it is down.

Class: loss
Promise: docs/failures.md: a restarted site stops if it "has missed a change in who writes its rows".
Cause: the only proof is the empty record of `mark_inheritance` (crates/core/src/leader/changing.rs), which a site makes at `Settled`. One
that died before that never made it, so no holder has more of its stream. Its old disk then takes the settled placement from the control
log as if it had been filled, although the others settled on its word that it had the rows, and the former writer has dropped them.
Right outcome: it stops, or has the sale. In the controls it comes back on its present disk.
"""

import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _takeover import fault, patiently
from defaults import BIN, cluster, not_staged, tidemark, verdict

LINKS = "[links]\nB = { H = 6, P = 6, X = 6 }\nH = { P = 6, X = 6 }\nP = { X = 6 }\n"
TOML = "[sites]\nB = 1\nH = 1\nP = 1\nX = 1\n" + LINKS + '[report_copies.sales]\nG = ["B"]\nP = ["B"]\n[groups]\nG = %s\n'


def second_sale(owner, has_old_disk):
    sell = f"INSERT INTO sales VALUES ('{owner}', 1, '%s')"
    buyer = f"SET tidemark.max_lag = 0; SELECT buyer FROM sales WHERE port = '{owner}'"
    with cluster(TOML % (["P", "H"] if owner == "G" else ["X"]), "--memory", "128") as (folder, sites):
        disk = sites["H"]["nodes"][0]["data_dir"]
        patiently(sites["B"], "CREATE TABLE sales (port text, slot integer, buyer text, PRIMARY KEY (port, slot))")
        patiently(sites["H"], "INSERT INTO sales VALUES ('H', 1, 'own')")
        time.sleep(1), fault(folder, "kill", "H"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "H")
        patiently(sites["H"], "SELECT 1"), time.sleep(2)
        if patiently(sites["P"], sell % "first") != 1 or patiently(sites["B"], buyer) != [("first",)]:
            not_staged("the holder lacks the first sale")
        # A far port only makes each step long enough to aim at.
        fault(folder, "slow", "X", "700")
        Path(folder, "new.toml").write_text(TOML % ["H"])
        words = ["apply", f"{folder}/new.toml"] if owner == "G" else ["retire", "P", "--heir", "H", "--yes"]
        with subprocess.Popen(
            [BIN, *words, "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as change:
            any(re.search(r"s +switch", line) for line in change.stdout) or not_staged("there was no switch")
            time.sleep(0.25), fault(folder, "kill", "H"), fault(folder, "slow", "X", "0"), time.sleep(4)
            is_settled = "settled. It waits for H" in tidemark(folder, "status").stdout
            if has_old_disk:
                shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
            tidemark(folder, "fault", "start", "H"), time.sleep(8), change.kill()
        is_settled or not_staged("the change was not settled without H")
        return patiently(sites["H"], buyer, 5), patiently(sites["H"], sell % "second", 5), patiently(sites["B"], buyer, 2)


with ThreadPoolExecutor(2) as pool:
    ends = dict(zip(("heir", "member"), pool.map(second_sale, "PG", [True] * 2), strict=True))
    controls = list(pool.map(second_sale, "PG", [False] * 2))
if controls != [([("first",)], "23505", [("first",)])] * 2:
    not_staged(f"the controls gave {controls}")
verdict(
    any(it[0] == [] or it[1] == 1 for it in ends.values()), f"its buyers, a second sale, and then the holder's buyers: {ends}"
)
