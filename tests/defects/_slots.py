"""A consumer of `pgoutput` on psycopg2's replication connection."""

import contextlib
import select
import struct
import time

import psycopg2.extras


def replication(site, **overrides):
    return psycopg2.connect(site["dsn"], connection_factory=psycopg2.extras.LogicalReplicationConnection, **overrides)


def make_slot(site, name, **overrides):
    with contextlib.closing(replication(site, **overrides)) as connection:
        connection.cursor().execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT")


def values_of(data):
    count, at, values = struct.unpack("!H", data[:2])[0], 2, []
    for _ in range(count):
        if data[at : at + 1] == b"t":
            length = struct.unpack("!I", data[at + 1 : at + 5])[0]
            values.append(data[at + 5 : at + 5 + length].decode())
            at += 5 + length
        else:
            values.append(None)
            at += 1
    return tuple(values)


def drain(site, slot, publication, until=None, limit=15, **overrides):
    """Reads and confirms changes as (kind, table, values), up to the one that `until` accepts, or else for `limit` seconds.
    Returns them, and the SQLSTATE that ended the stream, if any."""
    changes, names, deadline, is_done = [], {}, time.monotonic() + limit, False
    with contextlib.closing(replication(site, **overrides)) as connection:
        cursor = connection.cursor()
        try:
            cursor.start_replication(slot, options={"proto_version": "1", "publication_names": publication})
            while time.monotonic() < deadline:
                if not (message := cursor.read_message()):
                    select.select([cursor], [], [], 0.1)
                    continue
                kind, body = message.payload[:1].decode(), message.payload[1:]
                if kind == "R":
                    names[body[:4]] = body[4:].split(b"\0")[1].decode()
                elif kind in "IUD":
                    changes.append((kind, names[body[:4]], values_of(body[5:])))
                    is_done |= bool(until and until(changes[-1]))
                elif kind == "T":
                    changes += [("T", names[body[at : at + 4]], ()) for at in range(5, len(body), 4)]
                elif kind == "C":
                    cursor.send_feedback(flush_lsn=message.data_start, force=True)
                    if is_done:
                        break
        except psycopg2.Error as error:
            return changes, error.pgcode or str(error)
    return changes, None
