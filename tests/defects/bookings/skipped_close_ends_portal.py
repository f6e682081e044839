"""A Close that comes behind a failing statement in a pipeline closes its portal, although the error should have it skipped, so
the block cannot go on fetching after ROLLBACK TO.

Class: promise
Promise: docs/drivers.md: pipelines and portals work as in PostgreSQL, which ignores all messages from an error up to the Sync.
The client gets no CloseComplete, and so takes the portal for open.
Cause: crates/session/src/session/extended.rs, `close`, removes the portal at once, while the statement before it has yet to
run. `Checkpoint` can bring back a statement or a cursor that was closed so, but no portal.
Right outcome: the next Execute gives the second row.
The control sends no Close.
"""

import contextlib
import os
import socket
import struct

from _messages import bind, execute, message, parse
from defaults import cluster, connect, not_staged, sql, verdict


def query(text):
    return parse("", text) + bind("") + execute("")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    fetch = message(b"E", b"p\0" + struct.pack("!I", 1))

    def run(behind):
        exchanges = [
            query("BEGIN") + parse("p", "SELECT id FROM jobs ORDER BY id") + bind("p") + fetch,
            query("SAVEPOINT s"),
            query("INSERT INTO jobs VALUES (1)") + behind,
            query("ROLLBACK TO s"),
            fetch,
        ]
        with (
            contextlib.closing(connect(sites["A"], sslmode="disable")) as connection,
            socket.socket(fileno=os.dup(connection.fileno())) as wire,
        ):
            wire.settimeout(10)
            file = wire.makefile("rb")
            for exchange in exchanges:
                wire.sendall(exchange + message(b"S"))
                tags = ""
                while not tags.endswith("Z"):
                    tags += file.read(1).decode()
                    file.read(struct.unpack("!I", file.read(4))[0] - 4)
            return tags

    if not (control := run(b"")).startswith("D"):
        not_staged(f"the control gave {control}")
    tags = run(message(b"C", b"Pp\0"))
verdict(not tags.startswith("D"), f"the Execute after ROLLBACK TO was answered with {tags}; the control with {control}")
