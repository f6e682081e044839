"""A transaction that deletes a row and inserts another with the same key sends nothing under `publish = 'insert, delete'`, so the
subscriber silently keeps the old row.

The manual says that a transaction sends its net effect, but not that two published changes can add up to one that is not
published. An application that never runs UPDATE has no reason to publish it. `publish = 'insert'` loses the insert in the same
way.

Class: wrong
Promise: docs/replication.md, "A consumer gets every published change, or an error. It never misses one in silence."
Cause: the feed has the pair as one `Operation::Update`, and `Writer::change` (crates/sql/src/replication/pgoutput.rs) filters
by that.
Right outcome: the consumer gets the new price, as it does when the control takes two transactions, and as from PostgreSQL 15.
Or it gets an error, or the publication is refused.
"""

import contextlib
import select
import struct
import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict
from psycopg2.extras import LogicalReplicationConnection


def make_slot(site, name):
    with contextlib.closing(psycopg2.connect(site["dsn"], connection_factory=LogicalReplicationConnection)) as connection:
        connection.cursor().create_replication_slot(name, output_plugin="pgoutput")


def changes(site, name):
    """What the slot sends of the publication of the same name, up to a row in `marks`: (kind, table, values). Or else the SQLSTATE."""
    with contextlib.closing(psycopg2.connect(site["dsn"], connection_factory=LogicalReplicationConnection)) as connection:
        cursor, tables, seen, deadline = connection.cursor(), {}, [], time.monotonic() + 15
        try:
            cursor.start_replication(slot_name=name, options={"proto_version": "1", "publication_names": name})
            while time.monotonic() < deadline:
                if not (message := cursor.read_message()):
                    select.select([cursor], [], [], 0.1)
                    continue
                kind, body = chr(message.payload[0]), message.payload[1:]
                if kind == "R":
                    tables[body[:4]] = body[4:].split(b"\0")[1].decode()
                elif kind == "T":
                    seen += [(kind, tables[body[at : at + 4]], ()) for at in range(5, len(body), 4)]
                elif kind in "IUD":
                    if tables[body[:4]] == "marks":
                        return seen
                    values, at = [], 7
                    for _ in range(struct.unpack_from("!H", body, 5)[0]):
                        length = struct.unpack_from("!I", body, at + 1)[0] if body[at] == ord("t") else None
                        values.append(None if length is None else body[at + 5 : at + 5 + length].decode())
                        at += 1 if length is None else 5 + length
                    seen.append((kind, tables[body[:4]], tuple(values)))
        except psycopg2.Error as error:
            return error.pgcode or "an error"
    not_staged(f"slot {name} never sent the last row")


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    db = connect(site)
    sql(
        db,
        "CREATE TABLE marks (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY, price int); INSERT INTO rates VALUES (1, 100), (2, 100)",
    )
    if isinstance(made := attempt(db, "CREATE PUBLICATION prices FOR TABLE marks, rates WITH (publish = 'insert, delete')"), str):
        verdict(False, f"the publication got {made}")
    make_slot(site, "prices")
    sql(db, "DELETE FROM rates WHERE id = 1")
    sql(db, "INSERT INTO rates VALUES (1, 250)")
    sql(db, "BEGIN; DELETE FROM rates WHERE id = 2; INSERT INTO rates VALUES (2, 250); COMMIT")
    sql(db, "INSERT INTO marks VALUES (1)")
    if isinstance(seen := changes(site, "prices"), str):
        verdict(False, f"the consumer got {seen}")
    prices = {"1": "100", "2": "100"} | {values[0]: values[1] for _, _, values in seen}
    if prices["1"] != "250":
        not_staged(f"the control ended with {prices['1']}")
    verdict(prices["2"] != "250", f"both rates were replaced by 250, and the consumer ends with {prices}")
