# A row that was deleted and inserted again was not sent unless updates were

**Found by.** An independent test of replication.

**How it showed.** Under `publish = 'insert, delete'` the subscriber kept the old row.

**Cause.** The feed had the pair as an update.

**Fix.** From format 13 on, the feed marks such an update, and the slot sends the halves that are published.

**Siblings.** `insert` or `delete` alone, a later update of the new row, and a pair that a savepoint undoes.

**Cost.** One more lookup for each write after a transaction's first delete. In format 12 the bug stays until `tidemark upgrade`.

**Test.** `tests/defects/consumers/replaced_row_is_not_sent_unless_updates_are.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
