"""A site comes back on a disk from its first start, when it still waited for the other sites. It takes its holder for a liar, and serves without its rows.

Class: loss
Promise: P15. docs/failures.md: a site on old disks stops if a holder shows that it once had more.
Cause: the site began its work a second time, with another key for its stamps.
Right outcome: the node stops, and has sold nothing.
"""

import shutil
import signal
import time

from _deployed import Deployed, addresses
from defaults import BIN, not_staged, verdict

CLUSTER = "[sites]\n" + "".join(f"{site} = [{addresses(1)[0]}]\n" for site in "AB")
CLUSTER += '[links]\nA = { B = 300 }\n[standby]\nA = "B"\n[settings]\nadmin_sites = ["B"]\n'
READ = "SET tidemark.max_lag = 0; SELECT buyer FROM slots WHERE port = 'A'"
SELL = "INSERT INTO slots VALUES ('A', '{}') ON CONFLICT DO NOTHING"

with Deployed(BIN, CLUSTER) as it:
    it.flags = ("--inject-faults", f"{it.tmp}/no-faults")  # Only for the link's delay.
    disk, image = f"{it.tmp}/data/A-1", f"{it.tmp}/image"
    it.install("A-1")
    deadline = time.monotonic() + 90
    while "has no data" not in (said := it.run("status").stdout):
        if time.monotonic() > deadline:
            not_staged(f"A does not wait for B: {said}")
    it.stop("A-1"), shutil.copytree(disk, image), it.start("A-1"), it.install("B-1")
    it.ask(
        "B", "CREATE TABLE IF NOT EXISTS slots (port text PRIMARY KEY, buyer text) WITH (tidemark.owner_column = port)", limit=90
    )
    it.ask("A", SELL.format("first"), limit=60)
    if it.ask("B", READ, limit=60) != [("first",)]:
        not_staged("the sale has not reached the holder")
    # A new leader at B tells A of the schema again.
    it.stop("A-1", "B-1", how=signal.SIGKILL), shutil.rmtree(disk), shutil.move(image, disk), it.start("A-1", "B-1")
    sold, deadline = None, time.monotonic() + 90
    while (code := it.nodes["A-1"].poll()) is None and not sold and time.monotonic() < deadline:
        sold = it.ask("A", SELL.format("second"), limit=1)
        if any("its disks are empty" in line for line in it.log("A-1")):
            not_staged("the image is from before A's first entry")
    is_told = any("has later data from this site" in line for line in it.log("A-1"))
    verdict(sold or code is None or not is_told, f"a second sale got {sold}, and A ended with {code}: {it.log('A-1')[-1][:150]}")
