"""A few rows of 30 MB take a node to about twice its memory budget if it serves 32 slots, although each consumer reads as fast as it can.

Class: promise
Promise: docs/sizing.md, every limit follows from the one budget, and consumers are not among what can pass it. docs/replication.md allows
64 slots, and docs/limits.md a value of 32 MiB.
Cause: `Session::send_changes` (crates/session/src/session/replication/sending.rs) reserves nothing. Between its turns on a thread each
consumer keeps a page of the feed, `Writer::row` (crates/sql/src/replication/pgoutput.rs), `Work::output` and the socket's copy, each as
large as the row. `Writer::row` and the capacity of `Work::output` stay after the row has been sent.
Right outcome: the node stays within its budget, as in the control, which sends the same bytes in rows of 100 KB. Consumers may wait.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2.extras
from defaults import cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET, SLOTS = 1280, 32


def peak_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def follow(cursor, slot, rows):
    cursor.start_replication(f"s{slot}", options={"proto_version": "1", "publication_names": "scans"})
    inserts = 0

    def take(message):
        nonlocal inserts
        if (inserts := inserts + (message.payload[:1] == b"I")) == rows:
            raise psycopg2.extras.StopReplication

    try:
        cursor.consume_stream(take)
    except psycopg2.extras.StopReplication:
        cursor.connection.close()


def run(rows, size):
    with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET)) as (_, sites), ThreadPoolExecutor(SLOTS) as pool:
        admin, node = connect(sites["A"]), cap_memory(sites["A"]["nodes"][0])
        sql(admin, "CREATE TABLE scans (id serial PRIMARY KEY, body text); CREATE PUBLICATION scans FOR TABLE scans")
        factory = psycopg2.extras.LogicalReplicationConnection
        cursors = [psycopg2.connect(sites["A"]["dsn"], connection_factory=factory).cursor() for _ in range(SLOTS)]
        for slot, cursor in enumerate(cursors):
            cursor.execute(f"CREATE_REPLICATION_SLOT s{slot} LOGICAL pgoutput NOEXPORT_SNAPSHOT")
        for _ in range(3):
            sql(admin, f"INSERT INTO scans (body) SELECT repeat('x', {size}) FROM generate_series(1, {rows})")
        list(pool.map(lambda slot: follow(cursors[slot], slot, 3 * rows), range(SLOTS)))
        return peak_mib(node)


control, seen = run(300, 100_000), run(1, 30_000_000)
if control > BUDGET:
    not_staged(f"the control took {control} MiB")
verdict(seen > 1.25 * BUDGET, f"wide rows took the node to {seen} MiB of {BUDGET}; narrow ones, to {control} MiB")
