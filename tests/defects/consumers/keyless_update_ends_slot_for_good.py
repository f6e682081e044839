"""One UPDATE of a published table with no primary key, by a role that may write only that table, commits and ends the slot for
good, for all its tables.

Class: promise
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15". That refuses the
UPDATE with `55000`, and the subscriber goes on. docs/replication.md admits: "PostgreSQL would refuse to update it. Here the
update commits, and the slot ends".
Cause: nothing checks the publications when a row is updated or deleted. crates/sql/src/replication/pgoutput.rs, `decode`,
finds out only as it sends.
Right outcome: the UPDATE is refused, or the slot goes on to send the later booking.
The control's role only inserts.
"""

import contextlib
import select
import time

import psycopg2.extras
from defaults import attempt, cluster, connect, not_staged, sql, verdict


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


def after(slot, write):
    make_slot(slot)
    done = attempt(connect(sites["A"], user="clerk", password="a long secret"), write)
    sql(a, f"INSERT INTO bookings VALUES ('booking for {slot}')")
    tries = [sent(slot, b"booking for") for _ in range(2)]
    return any(b"booking for" in it for inserts, _ in tries for it in inserts), done, [error for _, error in tries]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        a := connect(sites["A"]),
        """CREATE TABLE bookings (id text PRIMARY KEY); CREATE TABLE notes (note text); CREATE PUBLICATION freight FOR ALL TABLES;
        CREATE USER clerk PASSWORD 'a long secret'; GRANT SELECT, INSERT, UPDATE ON notes TO clerk""",
    )
    control = after("control", "INSERT INTO notes VALUES ('a')")
    has_booking, done, errors = after("warehouse", "UPDATE notes SET note = 'b'")
if control[:2] != (True, 1):
    not_staged(f"the control has {control}")
verdict(
    not has_booking,
    f"the UPDATE gave {done}; the consumer {'got' if has_booking else 'never got'} the next booking, and its two tries ended with {errors}",
)
