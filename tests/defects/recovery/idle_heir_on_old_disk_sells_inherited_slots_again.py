"""An heir that comes back on a disk from before the handover serves without the port's rows, and sells a sold slot again.

It only needs to have written nothing since that disk. The holder B has the sale, and hears from the heir at once. The same happens to a
standby that has taken over a lost port, and to a site to which `apply` has given a group. Rows that had no copy are simply gone.

Class: loss
Promise: docs/failures.md: a restarted site "stops if a site shows that it once had more than a change of the cluster adds".
The README excepts only writes that no other site had heard of, or a site that asks none.
Cause: crates/core/src/leader/streams/sender.rs, `has_only_idle_records_more`, takes the lost records for empty, and
crates/core/src/site/outbox.rs, `has_all_before`, compares only the site's own commits. Neither counts the rows that it was filled with
in order to write them. It then adopts the later placement with no fill, and their former writer is gone.
Right outcome: the heir stops, or has the sale. In the control it comes back on its present disk.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply
from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, tidemark, verdict

SITES = "[sites]\nB = 1\nH = 1\nP = 1\n[links]\nB = { H = 6, P = 6 }\nH = { P = 6 }\n"
TOML = SITES + '[report_copies.sales]\nH = ["B"]\nP = ["B"]\n'
GROUP = TOML + 'G = ["B"]\n[groups]\nG = ["%s"]\n'
# The cluster file, the rows' owner, and how H comes to write them.
WAYS = {
    "handover": (TOML, "P", lambda folder: tidemark(folder, "retire", "P", "--heir", "H", "--yes").check_returncode()),
    "takeover": (TOML + '[standby]\nP = "H"\n', "P", lambda folder: (fault(folder, "kill", "P"), take_over(folder, "P", "H"))),
    "gathering": (TOML, "P", lambda folder: (fault(folder, "kill", "P"), take_over(folder, "P", "H"))),
    "group": (GROUP % "P", "G", lambda folder: apply(folder, GROUP % "H").check_returncode()),
}


def second_sale(way, has_old_disk=True):
    toml, owner, inherit = WAYS[way]
    sell = f"INSERT INTO sales VALUES ('{owner}', 1, '{{}}')"
    buyer = f"SET tidemark.max_lag = 0; SELECT buyer FROM sales WHERE port = '{owner}'"
    with cluster(toml, "--memory", "128") as (folder, sites):
        disk = sites["H"]["nodes"][0]["data_dir"]
        patiently(sites["B"], "CREATE TABLE sales (port text, slot integer, buyer text, PRIMARY KEY (port, slot))")
        patiently(sites["H"], "INSERT INTO sales VALUES ('H', 1, 'own')")
        patiently(sites["P"], sell.format("first"))
        time.sleep(1), fault(folder, "kill", "H"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "H")
        patiently(sites["H"], "SELECT 1"), time.sleep(2)
        inherit(folder)
        if (seen := [patiently(sites[it], buyer) for it in "HB"]) != [[("first",)]] * 2:
            not_staged(f"after the {way} the heir and the holder have {seen}")
        fault(folder, "kill", "H")
        if has_old_disk:
            shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
        tidemark(folder, "fault", "start", "H"), time.sleep(8)
        return patiently(sites["H"], buyer, 3), patiently(sites["H"], sell.format("second"), 5)


with ThreadPoolExecutor() as pool:
    control, ends = pool.submit(second_sale, "handover", False), dict(zip(WAYS, pool.map(second_sale, WAYS), strict=True))
if control.result() != ([("first",)], "23505"):
    not_staged(f"the control gave {control.result()}")
verdict(
    any(buyers == [] or sold == 1 for buyers, sold in ends.values()), f"the heir's buyers, and what a second sale gives: {ends}"
)
