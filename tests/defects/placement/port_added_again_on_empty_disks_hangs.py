"""Adding a port is given up, as another is lost. It is added again on empty disks, and the change stays at `announce` for good.

Class: hang
Promise: docs/lost-port.md: "A change of placement that has not reached `switch` is given up, so apply its file again afterwards."
Cause: `CatchUp::peers` keeps how far the first try had adopted the control log, so no leader sends the new one its beginning.
Right outcome: the change ends. With `control`, the port keeps its folder.
"""

import os
import shutil
import signal
import subprocess
import sys

from _continuous import becomes
from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

ADDRESSES = dict(zip("ABCE", addresses(4), strict=True))


def toml(sites):
    nodes = "".join(f"{it} = [{ADDRESSES[it]}]\n" for it in sites)
    links = "".join(f"{a}.{b} = 20\n" for a in sites for b in sites if a < b)
    more = '[copies.t]\nA = ["E"]\n' * ("E" in sites) + '[retired]\nC = "A"\n' * ("C" not in sites)
    return f'[sites]\n{nodes}[links]\n{links}[settings]\nadmin_sites = ["A", "B"]\n{more}'


with Deployed(BIN, toml("ABC")) as cluster:

    def add(sites, limit):
        shutil.rmtree(folder := f"{cluster.tmp}/prod/nodes/E-1", ignore_errors=True)
        words = [BIN, "apply", cluster.file(toml(sites)), "--dir", cluster.operator, "--timeout", limit]
        command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        becomes(lambda: os.path.exists(f"{folder}/start"), 20) or not_staged("no folder was written")
        cluster.install("E-1")
        return " ".join(command.communicate()[0].split())[-170:], command.returncode

    cluster.install("A-1", "B-1", "C-1")
    cluster.ask("A", "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    cluster.stop("C-1", how=signal.SIGKILL)
    add("ABCE", "4")
    becomes(lambda: any("announce" in it for it in cluster.log("E-1")), 20) or not_staged("E has not heard of the change")
    cluster.run("retire", "C", "--heir", "A", "--yes", "--lost", "--accept").check_returncode()
    cluster.stop("E-1")
    if "control" not in sys.argv:
        shutil.rmtree(f"{cluster.tmp}/data/E-1")
    told, code = add("ABE", "30")
verdict(code != 0, told)
