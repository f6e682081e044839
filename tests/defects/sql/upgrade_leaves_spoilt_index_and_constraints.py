"""The upgrade to format 13 keeps an index that an earlier release has spoilt, and is silent on rows that break constraints.

The archive is of d35c3701. There a label was renamed under the index of `bookings`, and then one row deleted and one moved. The unique
index of `slots` was proved under old labels. A rewrite of `boxes` computed a generated column again, past its CHECK and its foreign key.

Class: wrong. The index shows a deleted row at both sites, also under the release that has mended the cause.
Cause: `tidemark upgrade` only changed the format.
Right outcome: afterwards both sites count 8 rows, and the command has named the three rows that break constraints, and no other.
"""

import os
import tarfile
import tempfile
from pathlib import Path

from _continuous import said, sites_of
from _takeover import patiently
from defaults import not_staged, tidemark, verdict

COUNT = "SET tidemark.max_lag = 0; SELECT count(*) FROM bookings WHERE voyage BETWEEN 1 AND 10"
BROKEN = ["slots: (port, slot)=(B, 2) is in two rows", "boxes: (id)=(2) breaks", "boxes: (id)=(2) has no parent"]

with tempfile.TemporaryDirectory() as tmp, tarfile.open(Path(__file__).parents[2] / "stored/d35c3701-spoilt.tar.xz") as archive:
    archive.extractall(tmp)
    folder = f"{tmp}/data"
    tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
    try:
        sites = sites_of(folder).values()
        if (before := [patiently(site, COUNT) for site in sites]) != [[(10,)]] * 2:
            not_staged(f"before the upgrade the sites count {before}")
        done = tidemark(folder, "upgrade")
        after = [patiently(site, COUNT) for site in sites]
    finally:
        tidemark(folder, "down")
named = [line for line in done.stdout.splitlines() if line.startswith("  ")]
is_told = len(named) == len(BROKEN) and all(it in done.stdout for it in BROKEN)
verdict(bool(done.returncode) or after != [[(8,)]] * 2 or not is_told, f"the sites count {after}, after: {said(done)}")
