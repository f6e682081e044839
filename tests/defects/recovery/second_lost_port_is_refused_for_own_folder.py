"""After a lost standby has been retired, the retirement of a second lost port from the same folder is refused with "use the folder from
which that was made", if that port may forward writes.

Class: promise
Promise: docs/lost-port.md: "Run every command from the same folder", and of a further lost port: "Retire it". C72: a takeover takes
seconds.
No other folder exists, and the `apply` that the error advises cannot end without the lost port.
Cause: crates/tidemark/src/commands/retire/job.rs, `check_folder_is_current`. The first retirement's last change, which fills the standby,
comes after the command has written the folder's file, so the folder's placement number is behind for good. The settings are then compared,
but the folder's have had the second port taken out of `accepts_writes`, and those in force have had it taken only out of `admin_sites`.
Right outcome: the second port is retired.
In the control no port accepts writes from another.
"""

import time

from defaults import LOST, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """
[sites]
A = 1
B = 1
C = 1
D = 1
[links]
A = { B = 20, C = 20, D = 20 }
B = { C = 20, D = 20 }
C = { D = 20 }
[standby]
D = "B"
"""


def lose(folder, port):
    tidemark(folder, "fault", "kill", port).check_returncode()
    return tidemark(folder, "retire", port, "--heir", "C", "--yes", *LOST, "--accept")


def lose_two(toml):
    with cluster(toml) as (folder, sites):
        sql(connect(sites["A"]), "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))")
        if (first := lose(folder, "B")).returncode:
            not_staged(first.stderr)
        time.sleep(3)
        return lose(folder, "A")


if (control := lose_two(TOML)).returncode:
    not_staged(control.stderr)
second = lose_two(TOML + '[accepts_writes]\nD = ["A"]\n')
verdict(second.returncode != 0, second.stderr.strip() if second.returncode else "both ports were retired")
