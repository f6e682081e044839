"""After a reseed that spans a change of its writer's leader, `retire --lost` calls a whole copy incomplete, and says that another site
may have had updates which "are LOST" since the writer "went back to an older disk". The writer never did, and that site holds no row of it.

The rows then refuse writes until they are accepted. The other site only needs to have heard from the writer last under the earlier leader.

Class: promise
Promise: docs/lost-port.md lists when rows are incomplete. No case applies: the reseed has ended, and the port has had one history.
Cause: a reseed's end tells the holder of no tenures (`Frontier::reseed`, crates/core/src/site/frontier.rs), so its `earlier_tenures` lack
what it skipped. `may_be_shorter_fork_of` (crates/base/src/placement/retiring.rs) takes any site whose stream ends there for a fork.
Right outcome: the rows are kept, and are not incomplete. In the control the holder keeps its disk, and so is not reseeded.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import cluster, leader, not_staged, tidemark, verdict

TOML = '[sites]\nA = 3\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[copies.slots]\nA = ["B"]\n'
COUNT = "SET tidemark.max_lag = 0; SELECT count(*) FROM slots WHERE port = 'A'"


def retirement(has_old_disk):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        disk = sites["B"]["nodes"][0]["data_dir"]

        def sell(slot, pause=0):
            patiently(sites["A"], f"INSERT INTO slots VALUES ('A', {slot})"), patiently(sites["B"], COUNT), time.sleep(pause)

        patiently(sites["A"], "CREATE TABLE slots (port text, id int, PRIMARY KEY (port, id))"), sell(1)
        fault(folder, "kill", "B"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "B"), sell(2)
        # A change of the schema has C hear from this leader.
        patiently(sites["A"], "ALTER TABLE slots ADD buyer text"), sell(3, 8), sell(4, 2)
        name = leader(folder, "A", sites["A"]["nodes"])["name"]
        fault(folder, "kill", name), fault(folder, "start", name), sell(5, 6), sell(6, 2)
        fault(folder, "kill", "B")
        if has_old_disk:
            shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
        fault(folder, "start", "B")
        patiently(sites["B"], COUNT, 60) == [(6,)] or not_staged("B has not caught up")
        time.sleep(1), fault(folder, "kill", "A"), time.sleep(2)
        done = tidemark(folder, "retire", "A", "--heir", "B", "--lost", "--yes")
        said = {line.strip() for line in (done.stdout + done.stderr).splitlines() if "slots, rows of A" in line}
        return said, patiently(sites["B"], "INSERT INTO slots VALUES ('A', 7)", 3)


reseeded, control = ThreadPoolExecutor().map(retirement, [True, False])
control[1] == 1 or not_staged(f"the control gave {control}")
verdict(reseeded != control, f"what `retire` says, and a sale at the heir: {reseeded}")
