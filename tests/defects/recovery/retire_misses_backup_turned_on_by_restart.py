"""`retire --lost` drops a saved, acknowledged write, and never mentions the backup, if `[backup]` was added to the nodes' file by
a restart and the operator's folder is that of the last `apply`.

Class: loss
Promise: CHANGELOG.md: `retire` "refuses to leave out saved writes". docs/cluster-file.md lets `[backup]` "change at a
restart", and docs/lost-port.md asks only for "the operator's folder of the last `apply`".
Cause: `Backups::open` (commands/retire/backups.rs) takes the section from the folder alone, although every survivor reports
where it saves. `check_folder_is_current` (retire/job.rs) passes any folder with the placement's number, which a restart does
not raise.
Right outcome: the heir has the row, or the command refuses and changes nothing.
The control turns the backup on with `apply`. The same folder is then refused.
"""

import os
import shutil
import time

from _continuous import is_saved, position, said, store
from defaults import attempt, cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

FILE = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.notes]\nC = ["B"]\n'


def retired(is_by_restart):
    """The exit code, the rows at the heir, and whether the command spoke of the backup."""
    with store() as (_, url), cluster(FILE, "--memory", "256") as (folder, sites):
        sql(connect(sites["A"]), "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")
        operator = shutil.copytree(folder, f"{folder}/../operator", ignore=shutil.ignore_patterns("nodes", "logs"))
        with open(edited := f"{folder}/../edited.toml", "w") as file:
            file.write(FILE + f'[backup]\nto = "{url}"\n')
        if is_by_restart:
            tidemark(folder, "down").check_returncode()
            tidemark(folder, "up", edited, "--detach", "--stop-with", str(os.getpid())).check_returncode()
        else:
            tidemark(folder, "apply", edited).check_returncode()
        c = connect(sites["C"])
        sql(c, "INSERT INTO notes VALUES ('C', 1)")
        if not is_saved(url, position(c)):
            not_staged("nothing is saved")
        tidemark(folder, "fault", "partition", "C", "rest").check_returncode()
        if seconds_until_write(sites["C"], "INSERT INTO notes VALUES ('C', 2)", 10) is None:
            not_staged("C takes no write while it is cut off")
        time.sleep(5)
        tidemark(folder, "fault", "kill", "C").check_returncode()
        done = tidemark(operator, "retire", "C", "--heir", "B", "--lost", "--yes", "--accept", "--timeout", "40")
        return (
            done.returncode,
            attempt(connect(sites["B"]), "SELECT id FROM notes WHERE port = 'C' ORDER BY id"),
            "backup" in said(done),
        )


def is_wrong(code, rows, _):
    return code == 0 and rows != [(1,), (2,)]


control = retired(False)
if is_wrong(*control):
    not_staged(f"the control gave {control}")
seen = retired(True)
verdict(
    is_wrong(*seen),
    f"retire exited with {seen[0]}, the heir has {seen[1]}, and the backup was {'' if seen[2] else 'not '}mentioned; in the control it exited with {control[0]}",
)
