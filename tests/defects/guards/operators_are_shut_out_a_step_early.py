"""After a rotation's second step, an operator's `status` fails for a healthy cluster, a step before the manual replaces its folder.

Class: promise
Promise: docs/secrets.md, step 3 (`shut`): "From here on operators need the new `operator` folder". Step 1 gives the new authority.pem
only to Prometheus and the terminals.
Cause: crates/tidemark/src/commands/deploy/keys.rs, Keys::signer: admin ports show the new authority's certificate from `switch` on,
and a copy of the operator's folder from before the rotation does not trust that.
Right outcome: that folder works until `shut`. (Or the manual hands out the operator's folder at step 1 too, and this script with it.)
"""

import shutil
import signal
import subprocess
import time

from _deployed import Deployed, addresses
from defaults import BIN, failed, not_staged, tidemark, verdict

NODES = ["A-1", "A-2", "A-3"]

with Deployed(BIN, f"[sites]\nA = [{', '.join(addresses(3))}]\n") as deployed:
    deployed.install(*NODES)
    if any(deployed.ask("A", "SELECT 1", node) is None for node in range(3)):
        not_staged("the site does not serve")
    laptop, seen = shutil.copytree(deployed.operator, f"{deployed.tmp}/laptop"), {}
    for step in ("trust", "switch"):
        rotate = [BIN, "deploy", f"{deployed.tmp}/cluster.toml", "--out", f"{deployed.tmp}/prod", "--rotate", step]
        subprocess.run(rotate, check=True, capture_output=True)
        for name in NODES:
            shutil.copytree(f"{deployed.tmp}/prod/nodes/{name}", f"{deployed.tmp}/etc/{name}", dirs_exist_ok=True)
            deployed.nodes[name].send_signal(signal.SIGHUP)
        time.sleep(3)
        seen[step] = tidemark(laptop, "status")
    if seen["trust"].returncode or deployed.run("status").returncode:
        failed("status fails before `switch`, or with the newest folder")
verdict(
    seen["switch"].returncode != 0,
    f"after `switch`, status says {(seen['switch'].stdout + seen['switch'].stderr).splitlines()[:2]}",
)
