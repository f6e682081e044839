"""With a fresh folder backup between two losses, `retire` loads and accepts the first port's rows, and then says that it has not,
and advises deleting them. After that advice is followed they never come back.

B is lost, and its heir C gets its rows from Monday's folder. They await acceptance. A new backup is made, and C is lost. The
command refuses Tuesday's folder, and offers `--give-up-saved-writes`.

Class: loss
Promise: docs/lost-port.md: "If the command refuses: Do what it says, and run it again." "From the backup come the rows that no
other port had a copy of".
Cause: crates/tidemark/src/commands/retire/from_backup.rs, `load_all`, prints the advice of `resume` for the earlier gathering
as a warning, although the later one has just loaded the same rows, and goes on to accept. A run after that has nothing left to
do, and exits 0.
Right outcome: the heir has B's rows at the end. The command gives no such advice, or else following it loads them again.
The control accepts B's rows before Tuesday's backup.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

TOML = (
    "sites = { A = 1, B = 1, C = 1, D = 1 }\nlinks = { A = { B = 10, C = 10, D = 10 }, B = { C = 10, D = 10 }, C = { D = 10 } }\n"
)
READ = "SELECT k FROM bookings WHERE port = 'B' ORDER BY k"


def two_losses(accept):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        patiently(sites["A"], "CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k))")
        patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 1), ('B', 2)")
        tidemark(folder, "backup", monday := f"{folder}/../monday").check_returncode()
        fault(folder, "kill", "B")
        tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--lost", "--backup", monday, *accept).check_returncode()
        tidemark(folder, "backup", tuesday := f"{folder}/../tuesday").check_returncode()
        fault(folder, "kill", "C")
        words = ["retire", "C", "--heir", "A", "--yes", "--lost", "--accept", "--backup", tuesday]
        for more in [], ["--give-up-saved-writes"], ["--earlier-backup", monday]:
            if not (done := tidemark(folder, *words, *more)).returncode:
                break
        else:
            not_staged(f"C was not retired: {done.stderr[-300:]}")
        loaded = patiently(sites["A"], READ)
        if not (advice := re.search(r"delete them at the heir after `(.*?)`, and then remove (\S+?)\.?\n", done.stderr)):
            return loaded, "gave no advice", loaded
        patiently(sites["A"], f"{advice[1]}; DELETE FROM bookings WHERE port = 'B'")
        os.remove(advice[2])
        again = tidemark(folder, *words, *more)
        return (
            loaded,
            f"advised deleting them, and the run after that exited with {again.returncode}",
            patiently(sites["A"], READ),
        )


control, (loaded, told, left) = ThreadPoolExecutor().map(two_losses, [["--accept"], []])
if control[2] != [(1,), (2,)]:
    not_staged(f"the control has {control}")
verdict(left != control[2], f"the command loaded B's rows {loaded}, {told}; the heir now has {left}")
