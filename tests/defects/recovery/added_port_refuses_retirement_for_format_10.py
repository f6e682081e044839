"""A new cluster that has added a port and dropped a column refuses `retire --lost` for request ids from a format that it never had.

Class: promise
Promise: docs/standby.md: the takeover is one command, and "you need no backup". docs/lost-port.md: the command asks for
`--give-up-request-ids` only "until a day after an upgrade". Here it does so for good, and says that repeats would take effect again.
Cause: an added site's `upgraded_at` stays `Tick::MAX`. crates/core/src/leader/mod.rs, `leave_earlier_format`, spares only a blank site of
placement 0, so `found` takes the joining for a migration. crates/sql/src/dump/state.rs, `untraced_until`, gives that once any table's
history has begun anew, and retire's `require_traced_requests` believes the first survivor that it asks.
Right outcome: the port is retired.
In the control the third port has been there from the start.
"""

from pathlib import Path

from defaults import LOST, cluster, connect, not_staged, sql, tidemark, verdict

TWO = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[standby]\nA = "B"\n'
THREE = """
[sites]
J = 1
A = 1
B = 1
[links]
A = { B = 20, J = 20 }
B = { J = 20 }
[standby]
A = "B"
[settings]
order = ["J", "A", "B"]
"""


def lose_port(first_file):
    with cluster(first_file) as (folder, sites):
        connection, file = connect(sites["A"]), Path(folder, "next.toml")
        sql(connection, "CREATE TABLE bookings (port text, id int, note text, PRIMARY KEY (port, id))")
        sql(connection, "ALTER TABLE bookings DROP note")
        file.write_text(THREE)
        tidemark(folder, "apply", file).check_returncode()
        tidemark(folder, "fault", "kill", "A").check_returncode()
        return tidemark(folder, "retire", "A", "--heir", "B", "--yes", *LOST)


if (control := lose_port(THREE)).returncode:
    not_staged(control.stderr)
retired = lose_port(TWO)
verdict(retired.returncode != 0, " ".join(retired.stderr.split()) if retired.returncode else "the port was retired")
