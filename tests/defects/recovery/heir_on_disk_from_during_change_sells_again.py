"""A site that dies at the step `fence` of a change that leaves it the only writer of some rows, and comes back on a disk from earlier
in that same change, takes the switch without those rows' later confirmed writes, and sells a sold slot again. The holder B has the sale.

It is the heir of a port that closes, or the member that is left in a group. The control log stands at `switch` when it returns.

Class: loss
Promise: docs/failures.md: a restarted site stops "if a site shows that it once had more", or it "has missed a change in who writes its
rows". The limits there name only disks "from before an `apply` that is under way", on which it waits.
Cause: `Course::next_for` (crates/core/src/site/course.rs) lets a site at any step of a change take that change's last step, although
`switch` is issued only on every site's word at `fence`. In `adopt_if_due` (crates/core/src/leader/changing.rs) the placement that `switch`
presumes is the old one, so `has_gone_back` is false and `require_no_inheritance` is not asked.
Right outcome: it stops or waits, or has the sale. In the controls it comes back on its present disk.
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


def await_step(site, stage):
    deadline = time.monotonic() + 30
    while not re.search(f'adopting a step.*stage="{stage}"', Path(site["nodes"][0]["log"]).read_text()):
        time.monotonic() < deadline or not_staged(f"there was no {stage}")
        time.sleep(0.005)


def second_sale(owner, has_old_disk):
    sell = f"INSERT INTO sales VALUES ('{owner}', 1, '%s')"
    buyer = f"SET tidemark.max_lag = 0; SELECT buyer FROM sales WHERE port = '{owner}'"
    with cluster(TOML % (["P", "H"] if owner == "G" else ["X"]), "--memory", "128") as (folder, sites):
        disk = sites["H"]["nodes"][0]["data_dir"]
        patiently(sites["B"], "CREATE TABLE sales (port text, slot integer, buyer text, PRIMARY KEY (port, slot))")
        patiently(sites["H"], "INSERT INTO sales VALUES ('H', 1, 'own')")
        # A far port only makes each step long enough to aim at.
        time.sleep(1), fault(folder, "slow", "X", "700")
        Path(folder, "new.toml").write_text(TOML % ["H"])
        words = ["apply", f"{folder}/new.toml"] if owner == "G" else ["retire", "P", "--heir", "H", "--yes"]
        with subprocess.Popen([BIN, *words, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as change:
            await_step(sites["H"], "announce" if owner == "G" else "fill"), time.sleep(0.2)
            fault(folder, "pause", "H"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "resume", "H")
            if patiently(sites["P"], sell % "first") != 1:
                not_staged("the first sale came too late")
            await_step(sites["H"], "fence"), time.sleep(0.4), fault(folder, "kill", "H"), fault(folder, "slow", "X", "0")
            await_step(sites["B"], "switch"), time.sleep(1)
            if has_old_disk:
                shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
            tidemark(folder, "fault", "start", "H"), time.sleep(8), change.kill()
        before = patiently(sites["B"], buyer, 3)
        return before, patiently(sites["H"], buyer, 5), patiently(sites["H"], sell % "second", 5), patiently(sites["B"], buyer, 3)


with ThreadPoolExecutor(2) as pool:
    ends = dict(zip(("heir", "member"), pool.map(second_sale, "PG", [True] * 2), strict=True))
    controls = list(pool.map(second_sale, "PG", [False] * 2))
if controls != [([("first",)], [("first",)], "23505", [("first",)])] * 2:
    not_staged(f"the controls gave {controls}")
verdict(
    any(it[1] == [] or it[2] == 1 for it in ends.values()), f"the holder's buyers, its own, a second sale, the holder's: {ends}"
)
