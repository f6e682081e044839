"""One operator retires a lost port with --backup, and deletes a loaded row as a mend. A colleague, with a copy of the operator's folder,
runs step 5 (`--backup ... --accept`). That loads the table again, opens the deleted row to writers, and exits 0.

Class: loss
Promise: docs/lost-port.md, steps 4 and 5, which ask for no particular folder. An acknowledged write is never rolled back.
Cause: only retire-B.progress in the operator's folder says what has been loaded (`Backup::resume` and `load`, crates/tidemark/src/
commands/retire/from_backup.rs:161-231). Without it, COPY puts back every row that is absent.
Right outcome: it is refused. The same backup still serves for the next lost port.
With `control`, step 5 runs from the same folder.
"""

import shutil
import signal
import sys

from _deployed import Deployed, addresses
from _lost import UNACCEPTED
from defaults import BIN, not_staged, verdict

CLUSTER = "[sites]\n" + "".join(f"{site} = [{addresses(1)[0]}]\n" for site in "ABC")

with Deployed(BIN, CLUSTER + '[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[settings]\nadmin_sites = ["A"]\n') as it:
    it.install("A-1", "B-1", "C-1")
    it.ask("A", "CREATE TABLE IF NOT EXISTS free_slots (port text, n int, PRIMARY KEY (port, n))", limit=60)
    for site in "BC":
        it.ask(site, f"INSERT INTO free_slots VALUES ('{site}', 1) ON CONFLICT DO NOTHING")
    it.run("backup", f"{it.tmp}/monday").check_returncode(), shutil.copytree(it.operator, f"{it.tmp}/colleague")
    it.stop("B-1", how=signal.SIGKILL)
    it.run(*(retire := ["retire", "B", "--heir", "A", "--backup", f"{it.tmp}/monday", "--yes"]), "--lost").check_returncode()
    it.ask("A", UNACCEPTED + "DELETE FROM free_slots WHERE port = 'B'") == 1 or not_staged("nothing was loaded")
    first = it.operator
    if "control" not in sys.argv:
        it.operator = f"{it.tmp}/colleague"
    code, rows = it.run(*retire, "--accept").returncode, it.ask("A", "SELECT n FROM free_slots WHERE port = 'B'")
    it.operator = first
    it.run(*retire, "--accept").check_returncode(), it.stop("C-1", how=signal.SIGKILL)
    it.run("retire", "C", *retire[2:], "--lost", "--accept").check_returncode()
    later = it.ask("A", "SELECT n FROM free_slots WHERE port = 'C'")
verdict((rows, later) != ([], [(1,)]), f"step 5 exits with {code}, and the free slots are {rows}; the next port's are {later}")
