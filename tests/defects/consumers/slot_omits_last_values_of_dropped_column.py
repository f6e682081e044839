"""A consumer that is behind when a published column is dropped never gets that column's last values, and no error.

Class: wrong
Promise: docs/replication.md: "A consumer gets every published change, or an error. It never misses one in silence." The same
page only advises to "Let it catch up". PostgreSQL 15 sends each change under the columns that it was made with, and the change
feed gives `55T04` here.
Cause: crates/sql/src/replication/pgoutput.rs, `columns` and `change`, encodes each change under the table's columns of the
moment of sending.
Right outcome: the slot sends the value, or ends with `55T04`.
The control drops nothing.
"""

import contextlib
import select
import time

import psycopg2.extras
from defaults import cluster, connect, not_staged, sql, verdict


def replication():
    return contextlib.closing(
        psycopg2.connect(sites["A"]["dsn"], connection_factory=psycopg2.extras.LogicalReplicationConnection)
    )


def make_slot(name):
    with replication() as connection:
        connection.cursor().execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT")


def sent(slot, last):
    """The INSERT messages up to the one that has the bytes `last`, and the SQLSTATE that ended the stream, if any."""
    inserts, deadline = [], time.monotonic() + 15
    with replication() as connection:
        try:
            (cursor := connection.cursor()).start_replication(
                slot, options={"proto_version": "1", "publication_names": "freight"}
            )
            while time.monotonic() < deadline and not (inserts and last in inserts[-1]):
                if not (message := cursor.read_message()):
                    select.select([cursor], [], [], 0.1)
                elif message.payload[:1] == b"I":
                    inserts.append(message.payload)
        except psycopg2.Error as error:
            return inserts, error.pgcode or str(error)
    return inserts, None


def archive(slot, change):
    make_slot(slot)
    sql(a, f"INSERT INTO bookings VALUES ('{slot}', 'seal 4711')")
    sql(a, change)
    sql(a, f"INSERT INTO bookings VALUES ('end of {slot}')")
    inserts, error = sent(slot, b"end of")
    return any(b"seal 4711" in it for it in inserts), len(inserts), error


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        a := connect(sites["A"]),
        "CREATE TABLE bookings (id text PRIMARY KEY, customs text); CREATE PUBLICATION freight FOR TABLE bookings",
    )
    control = archive("control", "SELECT")
    has_value, count, error = archive("behind", "ALTER TABLE bookings DROP COLUMN customs")
if control != (True, 2, None):
    not_staged(f"the control has {control}")
verdict(
    not has_value and not error,
    f"the consumer got {count} of 2 inserts, {'with' if has_value else 'without'} the value, and {error or 'no error'}",
)
