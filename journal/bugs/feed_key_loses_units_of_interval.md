# The feed's key loses an interval's units

**Found by** an independent test of the clients.

**How it showed.** A row had the key `48:00:00`, and its delete the key `2 days`. The two are equal in SQL, but not as texts. A `numeric` with no
scale, a `bpchar` with no length and `-0` are stored in the same way.

**Cause.** A delete keeps only the stored key, and the column's type [does not say](feed_key_differs_from_row.md) how it was spelt.

**Fix.** None yet. The earlier version of the row may be gone by the time the feed is read, so each delete would have to carry the key's spelling.
That changes the log, the stream between sites and the stored feed. Spelling only inserts and updates as their rows would break the consumers that go
by `key` alone.

**Cost.** None.

**Test.** `tests/defects/sql/feed_key_loses_units_of_interval.py`, which is expected to fail.
