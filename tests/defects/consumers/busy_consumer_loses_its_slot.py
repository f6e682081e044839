"""A connected consumer that reads nothing for 4 s while it has a backlog loses its slot to a second connection, so both are sent
the same changes.

Class: promise
Promise: docs/replication.md: "One connection uses it at a time, and another gets 55006 after 4 s." There is no fault: the
consumer is only busy, as a subscriber is that waits for a lock. A standby consumer that relies on `55006` becomes active
beside it, `pg_replication_slots` calls the slot inactive, and DROP_REPLICATION_SLOT would go through. PostgreSQL 15 gives
`55006`.
Cause: crates/session/src/session/replication/sending.rs, `attend`, renews the slot only between writes to the socket.
`replies.flush` waits for as long as the socket is full, so `Slot::TERM` runs out while the sender lives.
Right outcome: `55006` for the second connection.
The control is as busy, but has no backlog.
"""

import contextlib
import time

from _slots import drain, make_slot, replication
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def run(name, megabytes):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, body text); CREATE PUBLICATION {name} FOR TABLE {name}")
        make_slot(site, name)
        sql(a, f"INSERT INTO {name} VALUES (0, '')")
        for megabyte in range(megabytes):
            sql(a, f"INSERT INTO {name} SELECT {1000 * megabyte} + i, repeat('x', 1000) FROM generate_series(1, 1000) i")
        with contextlib.closing(replication(site)) as first:
            first.cursor().start_replication(name, options={"proto_version": "1", "publication_names": name})
            time.sleep(6)
            active = sql(a, f"SELECT active FROM pg_replication_slots WHERE slot_name = '{name}'")[0][0]
            changes, error = drain(site, name, name, until=lambda change: True)
        return active, len(changes), error

    if (control := run("control", 0)) != (True, 0, "55006"):
        not_staged(f"the control gave {control}")
    active, count, error = run("busy", 40)
verdict(
    error != "55006",
    f"beside a connected consumer the slot showed active = {active}, and a second one was sent {count} changes, error {error}",
)
