"""If a publication leaves out `truncate`, a change of a column's type sends every row again as an insert, so the consumer has
each row twice.

Class: wrong
Promise: docs/replication.md: "`CREATE PUBLICATION` takes ... `WITH (publish = ...)`." "A table with no primary key can publish
only inserts." "A consumer gets every published change, or an error." Nobody inserted these rows a second time, and PostgreSQL
sends nothing for a rewrite.
Cause: a rewrite is sent as a TRUNCATE and inserts. crates/sql/src/replication/decoder.rs, Decoder::open_at, drops the TRUNCATE
if the publication lacks that action, but the inserts still go. A PostgreSQL subscriber then doubles a table with no key in
silence, and stops for good with "duplicate key" on one that has a key.
Right outcome: the consumer ends with each row once, or gets 55T04, or the ALTER TABLE is refused.
"""

import select
import time

import psycopg2.extras
from defaults import attempt, cluster, connect, not_staged, sql, verdict


def rows_at_consumer(site, name, publish):
    """How many rows a consumer has of a table that got three, with a rewrite after the second. Or else the SQLSTATE."""
    a = connect(site)
    sql(
        a, f"CREATE TABLE {name} (box text, weight text); CREATE PUBLICATION {name} FOR TABLE {name} WITH (publish = '{publish}')"
    )
    stream = psycopg2.connect(site["dsn"], connection_factory=psycopg2.extras.LogicalReplicationConnection).cursor()
    stream.create_replication_slot(name, output_plugin="pgoutput")
    sql(a, f"INSERT INTO {name} VALUES ('first', '10'), ('second', '20')")
    attempt(a, f"ALTER TABLE {name} ALTER weight TYPE integer USING weight::integer")
    sql(a, f"INSERT INTO {name} VALUES ('last', '30')")
    rows, deadline = 0, time.monotonic() + 20
    try:
        stream.start_replication(name, options={"proto_version": "1", "publication_names": name})
        while time.monotonic() < deadline:
            if not (message := stream.read_message()):
                select.select([stream], [], [], 0.2)
                continue
            kind = message.payload[:1]
            rows = 0 if kind == b"T" else rows + (kind == b"I") - (kind == b"D")
            if b"last" in message.payload:
                return rows
    except psycopg2.Error as error:
        return error.pgcode


with cluster("[sites]\nA = 1\n") as (folder, sites):
    control = rows_at_consumer(sites["A"], "weighings", "insert, truncate")
    inserts = rows_at_consumer(sites["A"], "gate_moves", "insert")
if control not in (3, "55T04"):
    not_staged(f"with truncate published, the consumer has {control}")
verdict(
    inserts not in (3, "55T04"),
    f"of 3 rows, the consumer has {control} under publish = 'insert, truncate', and {inserts} under 'insert'",
)
