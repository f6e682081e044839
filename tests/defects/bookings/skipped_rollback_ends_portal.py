"""A command that comes behind a failing statement closes a portal or a cursor, although the error should have it skipped.

Class: promise
Promise: docs/drivers.md: pipelines work as in PostgreSQL, which ignores all messages from an error up to the Sync.
Cause: the session carried the command out at once, while the statement before it had yet to run.
Right outcome: after ROLLBACK TO, the portal and the cursor each give their second row.
"""

import contextlib
import os
import socket
import struct

from _messages import bind, execute, message, parse
from defaults import cluster, connect, not_staged, sql, verdict


def query(text):
    return parse("", text) + bind("") + execute("")


ROWS = "SELECT id FROM jobs ORDER BY id"
FETCH = message(b"E", b"p\0" + struct.pack("!I", 1))
OPENINGS = {
    "portal": (parse("p", ROWS) + bind("p") + FETCH, FETCH),
    "cursor": (query(f"DECLARE c CURSOR FOR {ROWS}") + query("FETCH c"), query("FETCH c")),
}
SKIPPED = {
    "CLOSE ALL": query("CLOSE ALL"),
    "ROLLBACK TO": query("ROLLBACK TO outer_one"),
    "RELEASE and Close": query("RELEASE outer_one") + message(b"C", b"Pp\0"),
}


def gives_row(opening, fetch, behind):
    exchanges = [
        query("BEGIN") + query("SAVEPOINT outer_one") + opening,
        query("SAVEPOINT inner_one"),
        query("INSERT INTO jobs VALUES (1)") + behind,
        query("ROLLBACK TO inner_one"),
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
        return "D" in tags


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    if not all(gives_row(*it, b"") for it in OPENINGS.values()):
        not_staged("a control gave no row")
    closed = [(what, by) for what, it in OPENINGS.items() for by, behind in SKIPPED.items() if not gives_row(*it, behind)]
verdict(bool(closed), f"these were closed by what should have been skipped: {closed}")
