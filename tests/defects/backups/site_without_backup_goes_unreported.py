"""`[backup]` is added by restarting nodes with a new file, and one site is missed. Nothing can be restored, and `status` says "All is well".

Class: loss
Promise: docs/continuous-backups.md: "`status` says when a backup is behind, and why". docs/cluster-file.md lets `[backup]` change at a restart.
Cause: the fix of failover_to_older_file_stops_backup compares files only within a site. crates/tidemark/src/commands/status/troubles.rs,
  `late_backups`, passes over a site that reports no backup, although others do and the operator's file has one.
Right outcome: `status` names B, also if B saves to another place or with another key.
"""

import tempfile
from pathlib import Path

from _deployed import Deployed, addresses
from _limits import becomes
from defaults import BIN, not_staged, verdict

toml = "[sites]\nA = [{}]\nB = [{}]\n[links]\nA.B = 10\n[settings]\nadmin_sites = ['A']\n".format(*addresses(2))
with tempfile.TemporaryDirectory() as tmp, Deployed(BIN, toml) as it:

    def restart(node, place, digit):
        Path(tmp, node).write_text(digit * 64)
        it.deploy(toml + f'[backup]\nto = "file://{tmp}/{place}"\nkey_file = "{tmp}/{node}"\n'), it.stop(node), it.install(node)

    def says(words):
        return becomes(lambda: words in it.run("status").stdout, 30)

    it.install("A-1", "B-1"), it.ask("A", "CREATE TABLE t (n integer)") or not_staged(it.error)
    restart("A-1", "one", "1")
    told = {"no backup": says("B to nowhere")}
    restart("B-1", "two", "1")
    told["another place"] = says(f"B to file://{tmp}/two")
    restart("B-1", "one", "1")
    told["alike"] = says("All is well")
    restart("A-1", "three", "1"), restart("B-1", "three", "2")
    told["another key"] = says(f"B to file://{tmp}/three with key")
verdict(not all(told.values()), f"whether `status` was right: {told}")
