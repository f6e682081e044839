"""The manual's restore onto real machines fills a folder that the node does not use, so no node starts.

Class: promise
Promise: docs/continuous-backups.md, "On machines of their own", step 3: `--data-dir /var/lib/tidemark`, then start the node.
Cause: `deploy` adds the node's name to that folder (crates/tidemark/src/commands/deploy/mod.rs:302), and `restore --node` does not.
The script takes the folder from the manual, with its own in place of /var/lib/tidemark. With `control`, it adds the node's name.
"""

import re
import subprocess
import sys
from pathlib import Path

import defaults
from _continuous import is_saved, store
from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

MANUAL = (Path(defaults.__file__).parents[2] / "docs/continuous-backups.md").read_text()
ENDING = "/A-1" if "control" in sys.argv else re.search(r"--data-dir /var/lib/tidemark(\S*)", MANUAL)[1].replace("SGSIN", "A")

with store() as (path, url):
    with Deployed(BIN, f'[sites]\nA = [{addresses(1)[0]}]\n[backup]\nto = "{url}"\n') as old:
        old.install("A-1"), old.ask("A", "CREATE TABLE sales (n int); INSERT INTO sales VALUES (1)")
        is_saved(url, old.ask("A", "SELECT * FROM sales; SHOW tidemark.position")[0][0]) or not_staged("nothing is saved")
    subprocess.run([BIN, "restore", url, "--write-cluster", f"{path}/../new.toml"], check=True, capture_output=True)
    with Deployed(BIN, Path(f"{path}/../new.toml").read_text()) as new:
        fill = ["--node", "A-1", "--cluster", f"{new.tmp}/prod/nodes/A-1/cluster.toml", "--data-dir", f"{new.tmp}/data{ENDING}"]
        subprocess.run([BIN, "restore", url, *fill], check=True, capture_output=True)
        new.install("A-1")
        rows, last = new.ask("A", "SELECT n FROM sales", limit=8), new.log("A-1")[-1]
verdict(rows != [(1,)], f"the restored node has {rows}: {last}")
