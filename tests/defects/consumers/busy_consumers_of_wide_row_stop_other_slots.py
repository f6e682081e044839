"""Four consumers that have stopped reading in the middle of a wide row, but still report, stop every other slot of the node at that row.

A connector whose sink is down behaves so. It is never taken for gone, so the wait has no end. d35c3701 has no such wait.

Class: promise
Promise: docs/sizing.md: consumers "take turns with rows of over 1 MiB". One consumer's trouble should not stop another's feed.
Cause: `Work::make_room` (crates/session/src/session/replication/sending.rs) waits for the pool that all consumers share, and one that
cannot send keeps its reservation for as long as `attend` hears from it.
Right outcome: the prompt consumer gets its rows, as in the control, where the others have not started.
"""

import select
import time

import psycopg2.extras
from defaults import cap_memory, cluster, connect, not_staged, sql, verdict

BUSY, ROWS, PATIENCE = 4, 3, 70


def start(slot):
    cursors[slot].start_replication(f"s{slot}", options={"proto_version": "1", "publication_names": "scans"})
    return cursors[slot]


def rows_taken(prompt, busy):
    rows, end = 0, time.monotonic() + PATIENCE
    while rows < ROWS and time.monotonic() < end:
        if message := prompt.read_message():
            rows += message.payload[:1] == b"I"
        elif not select.select([prompt], [], [], 1)[0]:
            for cursor in [prompt, *busy]:
                cursor.send_feedback(force=True)
    prompt.connection.close()
    return rows


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (_, sites):
    cap_memory(sites["A"]["nodes"][0])
    admin, factory = connect(sites["A"]), psycopg2.extras.LogicalReplicationConnection
    sql(admin, "CREATE TABLE scans (id serial PRIMARY KEY, body text); CREATE PUBLICATION scans FOR TABLE scans")
    cursors = [psycopg2.connect(sites["A"]["dsn"], connection_factory=factory).cursor() for _ in range(BUSY + 2)]
    for slot, cursor in enumerate(cursors):
        cursor.execute(f"CREATE_REPLICATION_SLOT s{slot} LOGICAL pgoutput NOEXPORT_SNAPSHOT")
    for _ in range(ROWS):
        sql(admin, "INSERT INTO scans (body) VALUES (repeat('x', 30000000))")
    if (control := rows_taken(start(BUSY), [])) < ROWS:
        not_staged(f"in the control it got {control} rows")
    busy = [start(slot) for slot in range(BUSY)]
    time.sleep(2)
    seen = rows_taken(start(BUSY + 1), busy)
verdict(seen < ROWS, f"beside {BUSY} busy consumers a prompt one got {seen} of {ROWS} rows within {PATIENCE} s; alone it got all")
