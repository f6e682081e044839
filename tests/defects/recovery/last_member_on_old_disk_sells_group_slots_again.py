"""The member that is left in a group, once the other has been taken out or retired, may come back on an older disk, serve without the
other member's confirmed writes to the group's rows, and sell a sold slot again.

It only needs to have written nothing itself since that disk. The holder B has the sale, and hears from it at once.

Class: loss
Promise: docs/failures.md: a restarted site "stops if a site shows that it once had more than a change of the cluster adds".
The README excepts only writes that no other site had heard of, or a site that asks none.
Cause: `is_gained`, before `note_inheritance` (crates/core/src/site/mod.rs), counts only rows that the site did not write before. A member
was a writer already, so its lost records pass for idle. But the member that would have sent those rows again no longer has them.
Right outcome: it stops, or has the sale. In one control it comes back on its present disk, and in the other the group keeps both members.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply
from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

TOML = '[sites]\nB = 1\nH = 1\nP = 1\n[links]\nB = { H = 6, P = 6 }\nH = { P = 6 }\n[report_copies.sales]\nG = ["B"]\n[groups]\nG = %s\n'
WAYS = {
    "apply": lambda folder: apply(folder, TOML % ["H"]).check_returncode(),
    "retire": lambda folder: tidemark(folder, "retire", "P", "--heir", "B", "--yes").check_returncode(),
}
SELL = "INSERT INTO sales VALUES ('G', 1, '{}')"
BUYER = "SET tidemark.max_lag = 0; SELECT buyer FROM sales WHERE port = 'G'"


def second_sale(take_out, has_old_disk=True):
    with cluster(TOML % ["P", "H"], "--memory", "128") as (folder, sites):
        disk = sites["H"]["nodes"][0]["data_dir"]
        patiently(sites["B"], "CREATE TABLE sales (port text, slot integer, buyer text, PRIMARY KEY (port, slot))")
        patiently(sites["H"], "INSERT INTO sales VALUES ('H', 1, 'own')")
        time.sleep(1), fault(folder, "kill", "H"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "H")
        patiently(sites["H"], "SELECT 1"), time.sleep(2)
        patiently(sites["P"], SELL.format("first"))
        take_out(folder)
        if (seen := [patiently(sites[it], BUYER) for it in "HB"]) != [[("first",)]] * 2:
            not_staged(f"the member and the holder have {seen}")
        fault(folder, "kill", "H")
        if has_old_disk:
            shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
        tidemark(folder, "fault", "start", "H"), time.sleep(10)
        return patiently(sites["H"], BUYER, 5), patiently(sites["H"], SELL.format("second"), 5)


with ThreadPoolExecutor(4) as pool:
    controls = [pool.submit(second_sale, WAYS["apply"], False), pool.submit(second_sale, lambda folder: None)]
    ends = dict(zip(WAYS, pool.map(second_sale, WAYS.values()), strict=True))
if (controls := [it.result() for it in controls]) != [([("first",)], "23505")] * 2:
    not_staged(f"the controls gave {controls}")
verdict(any(buyers == [] or sold == 1 for buyers, sold in ends.values()), f"its buyers, and what a second sale gives: {ends}")
