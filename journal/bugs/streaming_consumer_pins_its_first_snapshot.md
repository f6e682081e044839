# A consumer kept its slot's snapshot for as long as it streamed

**Found by.** An independent test of replication.

**How it showed.** Its node freed no deleted row and no dropped table.

**Cause.** Only the end of a transaction released the snapshot, and replication commands have none.

**Fix.** Each replication command releases it.

**Siblings.** `IDENTIFY_SYSTEM` and `DROP_REPLICATION_SLOT`.

**Cost.** None.

**Test.** `tests/defects/consumers/streaming_consumer_pins_its_first_snapshot.py`.
