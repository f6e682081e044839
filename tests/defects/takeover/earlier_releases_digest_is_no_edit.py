"""A node refuses its unchanged cluster file, if an earlier release has noted the file and the cluster has since been changed.

Class: crash
Promise: docs/upgrading.md: "Start every node, on the same folders and files."
Cause: `check_and_note` (crates/server/src/file_edits.rs) knew the file only by a digest of the encoded settings, which differs between releases.
Right outcome: the node starts, whether or not the earlier release has noted the text too. It still refuses an edit that would be ignored.
"""

from pathlib import Path

from _deployed import Deployed, addresses
from defaults import BIN, failed, verdict

(address,) = addresses(1)
FILE = f'[sites]\nA = [{address}]\n[settings]\nadmin_sites = ["A"]\n'

with Deployed(BIN, FILE) as it:
    it.install("A-1")
    if it.ask("A", "SELECT 1") is None or it.run("apply", it.file(FILE + 'lanes = "on"\n'), "--timeout", "60").returncode:
        failed(f"the cluster has not been changed: {it.log('A-1')[-2:]}")
    data = Path(it.tmp, "data/A-1")
    for has_noted_text in (False, True):
        it.stop("A-1")
        (data / "cluster-file.digest").write_text(f"0 {'0' * 64}\n")
        if not has_noted_text:
            (data / "cluster-text.digest").unlink(missing_ok=True)
        it.start("A-1")
        if it.ask("A", "SELECT 1") is None:
            verdict(True, f"it does not start on its unchanged file: {it.log('A-1')[-1]}")
    it.stop("A-1")
    file = Path(it.tmp, "etc/A-1/cluster.toml")
    lines = [line for line in file.read_text().splitlines(keepends=True) if not line.startswith("leave_behind")]
    file.write_text("".join(lines).replace("[settings]\n", "[settings]\nleave_behind = false\n"))
    it.start("A-1")
    it.nodes["A-1"].wait(60)
    verdict(
        "would be ignored" not in "".join(it.log("A-1")),
        f"it starts on its unchanged file, and says of an edited one: {it.log('A-1')[-1]}",
    )
