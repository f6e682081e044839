"""After one lone SET of a request id, a connection that two tasks share refuses all their queries, reads too, for as long as they go on.

tokio-postgres and postgres.js pipeline their tasks' queries on one connection in this way. Here each of two tasks sends a query 50 ms after its last answer.
So nearly all were sent long after the client had heard the refusal. New since 102a396d (605b26ec).
Severity: other (the connection never recovers while in use).
Promise: docs/request-ids.md: "That error is held back for a second, and queries with no id that arrive meanwhile get it too."
Cause: `end_exchange` (crates/session/src/session/mod.rs:307) holds back each answer until more input comes, and then takes that input for sent
  unaware. The other task's next query always comes, because the last answer has just been released.
Control: another error, 1/0, in place of the SET.
"""

import os
import socket
import struct
import time

from defaults import cluster, connect, not_staged, sql, verdict
from pipelines import message, statement


def late_answers(first):
    """How many answers came 3 to 8 s after the answer to `first`, and how many of those were errors."""
    connection, late = connect(site, sslmode="disable"), []
    with socket.socket(fileno=os.dup(connection.fileno())) as raw, raw.makefile("rb") as reader:
        raw.settimeout(20)

        def is_error():
            tags = []
            while b"Z" not in tags:
                tag, length = struct.unpack("!ci", reader.read(5))
                tags.append(tag), reader.read(length - 4)
            return b"E" in tags

        read = statement("SELECT count(*) FROM t") + message(b"S")
        raw.sendall(statement(first) + message(b"S") + read)
        is_error() or not_staged("the first statement passed")
        heard = time.monotonic()
        while time.monotonic() < heard + 8:
            time.sleep(0.05)
            raw.sendall(read)
            failed = is_error()
            late += [failed] * (time.monotonic() > heard + 3)
    return len(late), sum(late)


with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(connect(site := sites["A"]), "CREATE TABLE t (id int PRIMARY KEY)")
    late_answers("SELECT 1 / 0")[1] == 0 or not_staged("the control failed")
    answers, errors = late_answers("SET tidemark.request_id = 'x'")
verdict(errors > 0, f"{errors} of {answers} reads were refused 3 to 8 s after the client had heard of the refused id")
