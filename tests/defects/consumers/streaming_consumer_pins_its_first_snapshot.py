"""A consumer that makes its slot and streams on one connection keeps the slot's snapshot for as long as it runs, so its node
frees no deleted row and no dropped table.

Class: promise
Promise: docs/replication.md has the snapshot last until "the connection that made it runs anything else", and bounds what a
slot holds by `slot_mib`. docs/migrations.md: "Dropped tables and indexes keep their disk space until every site has adopted
the drop." This is the usual way to begin, with no option, and the consumer is up to date, so nothing warns as the disk fills.
In one run with six loads of 40 MB, each truncated, the store stayed at 344 MB or more, against 194 MB with NOEXPORT_SNAPSHOT.
Cause: crates/session/src/session/replication/mod.rs: `create_slot` keeps the pin in `self.exported`, which only
`forget_transaction` clears. `replication_command` never gets there. `Retention::oldest_read` then holds back `reclaim_dropped`
and the collection of every deletion.
Right outcome: the dropped table's rows are no longer kept, so a read at the snapshot is refused.
The control runs `SELECT 1` before it streams.
"""

import contextlib
import time

from _slots import replication
from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)
    sql(a, "CREATE TABLE bookings (id integer PRIMARY KEY); CREATE PUBLICATION p FOR TABLE bookings")

    def run(name, first):
        """What the node still has of an unpublished table, long after it was dropped."""
        sql(a, f"CREATE TABLE {name} AS SELECT generate_series(1, 1000) AS id")
        with contextlib.closing(replication(site)) as connection:
            cursor = connection.cursor()
            cursor.execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput")
            snapshot = cursor.fetchone()[2]
            for text in first:
                cursor.execute(text)
            cursor.start_replication(name, options={"proto_version": "1", "publication_names": "p"}, status_interval=1)
            sql(a, f"DROP TABLE {name}")
            deadline = time.monotonic() + 25
            while time.monotonic() < deadline:
                cursor.read_message()
                time.sleep(0.05)
            with contextlib.closing(connect(site)) as reader:
                return attempt(reader, f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'; SELECT count(*) FROM {name}")

    if not isinstance(control := run("control", ["SELECT 1"]), str):
        not_staged(f"the control gave {control}")
    kept = run("staging", [])
verdict(
    not isinstance(kept, str),
    f"25 s into the stream, a read of a dropped table at the slot's snapshot gave {kept}; the control gave {control}",
)
