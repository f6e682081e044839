"""An emptied site puts the newest format in force before it has heard from the others. In an older cluster that shuts them out.

Class: promise
Promise: docs/upgrading.md: a release "stores and sends nothing newer until you say so".
Right outcome: a new cluster begins in format 13, and an emptied site that has heard from nobody stays in format 12.
"""

import glob
import re
import shutil
import time

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

CLUSTER = "[sites]\n" + "".join(f"{site} = [{addresses(1)[0]}]\n" for site in "AB") + "[links]\nA = { B = 5 }\n"


def formats():
    return re.findall(r'"format": ?(\d+)', it.run("status", "--json").stdout)


with Deployed(BIN, CLUSTER + '[settings]\nadmin_sites = ["A", "B"]\n') as it:
    it.install("A-1", "B-1")
    if not all(it.ask(site, "SELECT 1", limit=120) for site in "AB"):
        not_staged(it.error)
    first = formats()
    it.stop("A-1", "B-1"), shutil.rmtree(*glob.glob(f"{it.tmp}/data/*B-1*")), it.start("B-1")
    while "the site has no data" not in it.run("status").stdout:
        time.sleep(0.2)
    emptied = formats()
    verdict((first, emptied) != (["13", "13"], ["12"]), f"the cluster began in {first}, and the emptied site in {emptied}")
