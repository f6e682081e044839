"""A portal that has been bound and not yet executed is lost if its Execute, or a write, comes behind a failing statement in a pipeline,
although the error should have those skipped.

Class: promise
Promise: docs/drivers.md: pipelines work as in PostgreSQL, which ignores all messages from an error up to the Sync.
Cause: `Portals::start` and `Portals::start_before_write` (crates/session/src/portals.rs) use the portal up at once, while the
statement before has yet to run. Only a Close and a ROLLBACK TO have the earlier calls run first.
Right outcome: after ROLLBACK TO, the portal gives its first row, as in PostgreSQL, and as in the control with nothing behind the error.
"""

import contextlib
import os
import socket
import struct

from _messages import bind, execute, message, parse
from defaults import cluster, connect, not_staged, sql, verdict


def query(text):
    return parse("", text) + bind("") + execute("")


FETCH = message(b"E", b"p\0" + struct.pack("!I", 1))
SKIPPED = {"its Execute": FETCH, "an INSERT": query("INSERT INTO jobs VALUES (3)")}


def gives_row(behind):
    exchanges = [
        query("BEGIN") + parse("p", "SELECT id FROM jobs ORDER BY id") + bind("p") + query("SAVEPOINT one"),
        query("SELECT 1 / (id - 1) FROM jobs WHERE id = 1") + behind,
        query("ROLLBACK TO one"),
        FETCH,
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
        return "D" in tags


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    if not gives_row(b""):
        not_staged("the control gave no row")
    closed = [by for by, behind in SKIPPED.items() if not gives_row(behind)]
verdict(bool(closed), f"the portal was ended by what should have been skipped: {closed}")
