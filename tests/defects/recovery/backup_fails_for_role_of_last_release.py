"""After an upgrade, every `backup`, `restore --check` and `restore` fails if a role still has the `tidemark.direct_connection`
that 9dc97aed stored for it.

Class: promise
Promise: CHANGELOG.md, of that setting: "In a cluster file or a role it has no effect."
Cause: the dump has the setting and ALTER ROLE drops it, so `rehearsal::flaws` (commands/backup/rehearsal.rs) finds that the role
"would come back with another definition".
Right outcome: a new backup succeeds, and it and the earlier release's pass `restore --check`.
"""

import os
import tarfile
import tempfile
from pathlib import Path

from defaults import tidemark, verdict

with tempfile.TemporaryDirectory() as tmp, tarfile.open(Path(__file__).parents[2] / "stored/9dc97aed-role.tar.xz") as archive:
    archive.extractall(tmp)
    folder = f"{tmp}/data"
    tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
    try:
        commands = [["upgrade"], ["backup", f"{tmp}/new"], *(["restore", f"{tmp}/{it}", "--check"] for it in ("new", "backup"))]
        ended = [tidemark(folder, *words) for words in commands]
    finally:
        tidemark(folder, "down")
    complaints = [done.stderr.strip() for done in ended if done.returncode]
verdict(complaints, f"{len(complaints)} of {len(commands)} commands failed: {complaints}")
