"""A consumer that reconnects at the last LSN that it has received, but not confirmed, never gets those changes again after it
crashes, and no error.

Class: wrong
Promise: docs/replication.md: "Changes that a slot has not confirmed are kept", and "A consumer gets every published change, or
an error. It never misses one in silence." A consumer that saves in batches does just this: it goes on from what it has in
memory when a connection breaks, and confirms only what it has saved. PostgreSQL 15 moves `confirmed_flush_lsn` only on
feedback, and sends all four rows here.
Cause: crates/session/src/session/replication/sending.rs, `take_slot`: `slot.confirmed = slot.confirmed.max(from)` is saved in
the slot, so the place of a START_REPLICATION counts as a confirmation. The same line then moves a start at an earlier place
forward, in silence.
Right outcome: a start at the last confirmed LSN is sent rows 1 to 4, or gets an error.
The control reconnects at the confirmed LSN.
"""

import contextlib
import time

import psycopg2
from _slots import replication, values_of
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def receive(name, start, last):
        """The keys up to `last`, and the end of that transaction. It confirms nothing."""
        keys, deadline = [], time.monotonic() + 15
        with contextlib.closing(replication(site)) as connection:
            cursor = connection.cursor()
            cursor.start_replication(
                name, start_lsn=start, options={"proto_version": "1", "publication_names": name}, status_interval=3600
            )
            while time.monotonic() < deadline:
                if not (message := cursor.read_message()):
                    time.sleep(0.02)
                elif message.payload[:1] == b"I":
                    keys.append(int(values_of(message.payload[6:])[0]))
                elif message.payload[:1] == b"C" and keys[-1:] == [last]:
                    return keys, message.data_start
        return keys, None

    def run(name, goes_on_from_memory):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY); CREATE PUBLICATION {name} FOR TABLE {name}")
        with contextlib.closing(replication(site)) as connection:
            cursor = connection.cursor()
            cursor.execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT")
            saved = cursor.fetchone()[1]
        sql(a, f"INSERT INTO {name} VALUES (1), (2)")
        _, received = receive(name, saved, 2)
        # The connection breaks, and the consumer still has rows 1 and 2 in memory.
        sql(a, f"INSERT INTO {name} VALUES (3)")
        receive(name, received if goes_on_from_memory else saved, 3)
        # It crashes before it has saved anything.
        sql(a, f"INSERT INTO {name} VALUES (4)")
        try:
            return receive(name, saved, 4)[0], None
        except psycopg2.Error as error:
            return [], error.pgcode

    if (control := run("control", False)) != ([1, 2, 3, 4], None):
        not_staged(f"the control gave {control}")
    keys, error = run("resumed", True)
verdict(
    keys != [1, 2, 3, 4] and not error,
    f"nothing was ever confirmed; a start at the slot's first LSN was sent rows {keys} of 1 to 4, error {error}",
)
