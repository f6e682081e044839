"""A replication slot can never go on once its backlog begins with large changes in many tables: each `START_REPLICATION` gets
`54000`, and nothing is sent.

No transaction had over 1 MB, the backlog is an eighth of `slot_mib`, and the slot is not overrun. The same backlog in one
table is sent.

Class: promise
Promise: docs/replication.md, a consumer that comes back "misses nothing", and unconfirmed changes are kept for it up to 4 GiB.
"When a slot cannot go on" lists every reason, each with `55T04`, and this is not one. The decoder's own words are "however
large a transaction is or however far the consumer is behind".
Cause: `Decoder::survey` (crates/sql/src/replication/decoder.rs) reads the first page of every feed in one read, before any is
sent. `page_limit` bounds the number of changes but not the bytes over all feeds, and a page has at least one change. So the
sum passes the memory of one read, and does again at each try. Each table counts once for each owner that the site holds, so at
a site with many ports' copies far smaller rows will do.
Right outcome: all the inserts are sent, as the control's are.
"""

import contextlib
import select
import time

import psycopg2.extras
from defaults import cluster, connect, not_staged, sql, verdict

ROWS, BYTES = 500, 1_000_000


def replication():
    return contextlib.closing(psycopg2.connect(site["dsn"], connection_factory=psycopg2.extras.LogicalReplicationConnection))


def consume(slot):
    """How many inserts come, and the error that ends them."""
    count, deadline = 0, time.monotonic() + 45
    with replication() as connection:
        cursor = connection.cursor()
        try:
            cursor.start_replication(slot_name=slot, options={"proto_version": "1", "publication_names": slot})
            while count < ROWS and time.monotonic() < deadline:
                message = cursor.read_message()
                count += message.payload[:1] == b"I" if message else not select.select([cursor], [], [], 0.2)
        except psycopg2.Error as error:
            return count, error.pgcode
    return count, None


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    site, seen = sites["A"], {}
    writer = connect(site)
    for slot, count in [("one", 1), ("many", ROWS)]:
        tables = [f"{slot}_{k}" for k in range(count)]
        sql(writer, ";".join(f"CREATE TABLE {table} (id int PRIMARY KEY, document text)" for table in tables))
        sql(writer, f"CREATE PUBLICATION {slot} FOR TABLE {', '.join(tables)}")
        with replication() as connection:
            connection.cursor().execute(f"CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput")
        for k in range(ROWS):
            sql(writer, f"INSERT INTO {tables[k % count]} VALUES ({k}, repeat('x', {BYTES}))")
        seen[slot] = [consume(slot)]
        while seen[slot][-1][1] and len(seen[slot]) < 3:
            time.sleep(5)
            seen[slot].append(consume(slot))
    if seen["one"][-1] != (ROWS, None):
        not_staged(f"the control gave {seen['one']}")
    verdict(
        seen["many"][-1] != (ROWS, None),
        f"of {ROWS} inserts of 1 MB, (sent, error) was {seen['many']} when each was in a table of its own, and {seen['one']} when all were in one",
    )
