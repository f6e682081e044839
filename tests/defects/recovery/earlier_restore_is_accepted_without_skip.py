"""A cluster that d35c3701 has restored `--without` a site gives that site's values again, if a later program accepts it.

Class: wrong
Promise: docs/sequences.md: "No value is given twice, whatever fails".
Cause: that release left the site its blocks, and skipped values on acceptance. Later ones give it new blocks, and skipped none.
Right outcome: a cluster in format 12 cannot be upgraded until it is accepted, and that moves the site's sequences on.
It restores that release's stored backup, with TIDEMARK_OLD if that is its program.
"""

import os
import subprocess
import tarfile
import tempfile
from pathlib import Path

from _continuous import said, sites_of
from _takeover import patiently
from defaults import BIN, not_staged, tidemark, verdict

FIRST = "SELECT min(first_value) FROM tidemark.sequence_blocks WHERE sequence_name LIKE '%tickets' AND site = 'A'"

with tempfile.TemporaryDirectory() as tmp:
    with tarfile.open(Path(__file__).parents[2] / "stored/d35c3701.tar.xz") as archive:
        archive.extractall(tmp, [it for it in archive if it.name.startswith("continuous")])
    folder, stored = f"{tmp}/new", f"{tmp}/continuous"
    words = ["restore", f"file://{stored}/saved", "--key-file", f"{stored}/backup.key", "--without", "A", "--no-start"]
    done = subprocess.run([os.environ.get("TIDEMARK_OLD", BIN), *words, "--dir", folder], capture_output=True, text=True)
    if "--accept" not in said(done):
        not_staged(said(done))
    try:
        tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
        early = tidemark(folder, "upgrade")
        site = sites_of(folder)["A"]
        ((first,),) = patiently(site, f"SET tidemark.use_unaccepted_rows = on; {FIRST}")
        tidemark(folder, "restore", "--accept").check_returncode()
        ((drawn,),) = patiently(site, "SELECT nextval('tickets')")
        tidemark(folder, "upgrade").check_returncode()
    finally:
        tidemark(folder, "down")
verdict(
    "--accept" not in said(early) or drawn < first + 1_000_000,
    f"A's block starts at {first}, it drew {drawn}, and: {said(early)}",
)
