"""If `retire` is cut short and the heir was not the lost port's standby, the heir sells from the inherited rows and `status` says
"All is well", but the heir's standby never gets them, and they go with the heir.

Class: loss
Promise: docs/standby.md: "A port's standby also stands by for the retired ports whose heir it is". "The heir's own standby is
then sent the inherited rows, whether or not the command still runs."
Cause: `Retirement::under_way` (crates/base/src/retirement.rs) goes on to the acceptance by itself only if the plan has the
copies that the heir inherits. `Job::look` (crates/tidemark/src/commands/retire/job.rs) plans for those only if the heir is the
standby. Whole rows are open to writers before that, and `status` says nothing.
Right outcome: the standby is filled by itself, and `status` says that the retirement is unfinished.
The control lets the command end.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import BIN, cluster, not_staged, tidemark, verdict

TOML = """
sites = { H = 1, P = 1, S = 1, X = 1 }
links = { H = { P = 40, S = 40, X = 40 }, P = { S = 40, X = 40 }, S = { X = 40 } }
standby = { H = "S", S = "H" }
copies.plans = { X = ["P"], P = ["X"] }
report_copies.sales = { P = ["H"] }
"""


def after_heirs_loss(is_cut_short):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        patiently(
            sites["P"],
            "CREATE TABLE sales (port text, k int, PRIMARY KEY (port, k)); CREATE TABLE plans (port text, k int, PRIMARY KEY (port, k))",
        )
        patiently(sites["P"], "INSERT INTO sales VALUES ('P', 1)")
        time.sleep(1)
        fault(folder, "kill", "P")
        time.sleep(4)
        words = [BIN, "retire", "P", "--heir", "H", "--yes", "--lost", "--dir", folder]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
            for line in command.stdout:
                if is_cut_short and "Gathering the rows" in line:
                    command.stdout.readline()
                    command.kill()
        is_sold = patiently(sites["H"], "INSERT INTO sales VALUES ('P', 2)", 10) == 1
        time.sleep(10)
        shown = tidemark(folder, "status").stdout.split("\n\n")[0]
        fault(folder, "kill", "H")
        time.sleep(4)
        tidemark(folder, "retire", "H", "--heir", "S", "--yes", "--lost", "--accept", "--timeout", "40")
        return is_sold, patiently(sites["S"], "SELECT k FROM sales WHERE port = 'P' ORDER BY k", 5), shown


control, (is_sold, rows, shown) = ThreadPoolExecutor().map(after_heirs_loss, [False, True])
if control[:2] != (True, [(1,), (2,)]):
    not_staged(f"with a whole run: {control}")
verdict(
    is_sold and (rows != control[1] or "retire" not in shown),
    f"the heir sold: {is_sold}; after its loss its standby has {rows}; status had said {shown!r}",
)
