"""A connection's task panics if two portals are bound before either runs, and the second's table has been dropped.

Class: crash
Cause: journal/bugs/failed_portal_takes_back_earlier_answer.md.
Right outcome: the first portal's row, and then 42P01.
"""

import os
import socket
import struct

from defaults import cluster, connect, sql, verdict
from pipelines import message


def exchange(data):
    raw.sendall(data + message(b"S"))
    tags = b""
    while not tags.endswith(b"Z") and (head := reader.read(5)):
        tag, length = struct.unpack("!ci", head)
        reader.read(length - 4)
        tags += tag
    return tags


with cluster("[sites]\nA = 1\n") as (_, sites):
    admin, client = connect(sites["A"]), connect(sites["A"], sslmode="disable")
    sql(admin, "CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    with socket.socket(fileno=os.dup(client.fileno())) as raw, raw.makefile("rb") as reader:
        raw.settimeout(120)
        names = b"t", b"u"
        assert exchange(b"".join(message(b"P", it + b"\0TABLE " + it + bytes(3)) for it in names)) == b"11Z"
        sql(admin, "DROP TABLE u")
        binds = b"".join(message(b"B", it + b"\0" + it + bytes(7)) for it in names)
        seen = exchange(binds + b"".join(message(b"E", it + bytes(5)) for it in names))
verdict(seen != b"22DCEZ", f"the replies were {seen}")
