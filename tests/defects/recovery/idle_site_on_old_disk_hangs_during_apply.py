"""A site that has written nothing, and comes back on its disks from before an `apply` that is under way, neither heals nor stops: it waits
for ever for sites that are all up, and so does the change.

Class: promise
Promise: docs/failures.md: once every node is up and every link answers, a site "heals, or it waits and says what to do", and
hearing from the others "takes a few round trips if they are in reach". `status` says to start them or mend the links, and nothing is down.
Cause: crates/core/src/site/course.rs, `next_for`, gives a site only a change's first step, a step of the change that it is in, or a missed
`Settled`. So this one takes none, and `Arrears::are_made_up` in leader/streams/canvass.rs never holds. After `switch` there is no undo
either.
Right outcome: the change ends and the site takes writes, as when it goes back across a change that has ended. Or it says what to do, and
that helps.
In the control the site restarts at the same step on its own disk.
"""

import shutil
import subprocess
import time
from pathlib import Path

from _takeover import patiently
from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """
[sites]
A = 1
B = 1
Z = 1
[links]
A = { B = 100, Z = 100 }
B = { Z = 100 }
[report_copies.rates]
A = %s
"""


def complaints(goes_back):
    with cluster(TOML % '["Z"]') as (folder, sites):
        sql(
            connect(sites["A"]),
            "CREATE TABLE rates (port text, id int, PRIMARY KEY (port, id)); INSERT INTO rates VALUES ('A', 1)",
        )
        time.sleep(1)
        disk, old, file = sites["Z"]["nodes"][0]["data_dir"], Path(folder, "old"), Path(folder, "next.toml")
        tidemark(folder, "fault", "kill", "Z")
        shutil.copytree(disk, old)
        tidemark(folder, "fault", "start", "Z")
        file.write_text(TOML % '["Z", "B"]')
        change = subprocess.Popen(
            [BIN, "apply", file, "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        if not any(line.strip().endswith("s  clear") for line in change.stdout):
            not_staged("the step was not seen")
        tidemark(folder, "fault", "kill", "Z")
        change.kill()
        if goes_back:
            shutil.rmtree(disk)
            shutil.move(old, disk)
        tidemark(folder, "fault", "start", "Z")
        if tidemark(folder, "apply", file, "--timeout", "12" if goes_back else "40").returncode == 0:
            return []
        said = [line for line in tidemark(folder, "status").stdout.splitlines() if "WAITING all nodes" in line]
        if not any("apply --undo" in line for line in said):
            return said or ["nothing"]
        ends = [tidemark(folder, "apply", it, "--timeout", "40") for it in ("--undo", file)]
        if any(it.returncode for it in ends) or patiently(sites["Z"], "INSERT INTO rates VALUES ('Z', 1)") != 1:
            return [f"to undo the change, which does not help: {[it.stderr for it in ends]}"]
        return []


if control := complaints(False):
    not_staged(f"the control says {control}")
said = complaints(True)
verdict(bool(said), f"status says {said}" if said else "the site has healed, by itself or as status advises")
