"""A row that is inserted before a rewrite in one transaction goes to a slot with the columns of before: a dropped one is still there,
also twice under one name if another has taken it.

Class: promise. A PostgreSQL subscriber with the new columns stops with "is missing replicated column". d35c3701 has it too.
Promise: docs/replication.md: "Names, columns and labels are those that the change's transaction left".
Cause: the former storage's changes go by its last definition. `Followed::take_names_of` (crates/sql/src/replication/selection.rs) copies
the names of the successor's visible columns into that, but leaves a column that was dropped afterwards visible, under its old name.
Right outcome: each relation that is sent has the columns that the table was left with.
The control has no rewrite.
"""

import contextlib
import struct
import time

from _slots import make_slot, replication
from defaults import cluster, connect, not_staged, sql, verdict


def columns_in(relation):
    rest, names = relation[5:].split(b"\0", 2)[2], []
    count, rest = struct.unpack("!H", rest[1:3])[0], rest[3:]
    for _ in range(count):
        name, rest = rest[1:].split(b"\0", 1)
        names.append(name.decode())
        rest = rest[8:]
    return names


def sent(name, rewrite):
    """The columns under which the migration's changes come."""
    sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, port text, new_port text, weight text)")
    sql(a, f"CREATE PUBLICATION {name} FOR TABLE {name}")
    make_slot(sites["A"], name)
    steps = [*rewrite, "DROP port", "RENAME new_port TO port"]
    sql(a, f"INSERT INTO {name} VALUES (1, 'Singapore', 'SGSIN', '10');" + "".join(f"ALTER TABLE {name} {it};" for it in steps))
    seen, deadline = [], time.monotonic() + 15
    with contextlib.closing(replication(sites["A"])) as connection:
        cursor = connection.cursor()
        cursor.start_replication(name, options={"proto_version": "1", "publication_names": name})
        while time.monotonic() < deadline:
            if not (message := cursor.read_message()):
                time.sleep(0.05)
            elif message.payload[:1] == b"R":
                seen.append(columns_in(message.payload))
            elif message.payload[:1] == b"C" and seen:
                return seen
    not_staged("the transaction was not sent")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, left = connect(sites["A"]), ["id", "port", "weight"]
    if (control := sent("control", [])) != [left]:
        not_staged(f"the control was sent as {control}")
    seen = sent("moves", ["ALTER weight TYPE integer USING weight::integer"])
verdict(any(it != left for it in seen), f"the table was left with {left}, and its changes were sent as {seen}")
