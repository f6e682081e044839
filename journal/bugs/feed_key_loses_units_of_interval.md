# The feed's key loses an interval's units

**Found by** an independent test of the clients.

**How it showed.** A row had the key `48:00:00`, and its delete the key `2 days`. The two are equal in SQL, but not as texts. A `numeric` with no
scale, a `bpchar` with no length and `-0` are stored in the same way.

**Cause.** A delete keeps only the stored key, and the column's type [does not say](feed_key_differs_from_row.md) how it was spelt.

**Fix.** From format 11 on, a delete carries the spelling that its row had before the transaction, in the place of its empty value. Other changes take
`key` from their row. A transaction can also give a key another spelling, by an UPDATE or by a DELETE and an INSERT. The stored key stays, so that is one
change with one `seq`, and no `key` would be right for it. It is marked, and its reader gets `55T04`.

The earlier version of the row could not serve, since it may be gone when the feed is read. Nor could the row carry the mark: its length says which columns it has.

**Cost.** A new kind of write in the log and the stream. Each write of such a table reads its row once more. Its cursors end at the upgrade, and a delete from
before that gets `55T04`.

**Test.** `tests/defects/sql/feed_key_loses_units_of_interval.py` and `tests/defects/sql/feed_hides_new_spelling_of_key.py`.
