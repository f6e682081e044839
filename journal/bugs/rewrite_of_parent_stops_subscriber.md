# A rewrite of a parent table stopped a subscriber for good

**Found by.** An independent test of replication.

**How it showed.** PostgreSQL logged "cannot truncate a table referenced in a foreign key constraint" for ever.

**Cause.** Every rewrite was sent as a `TRUNCATE`.

**Fix.** Rows that keep their keys [go as updates](../slots-and-the-past.md#rewrites).

**Siblings.** A key that changes its type and not its text, added columns, a dropped key, and inserts and deletes after the rewrite.

**Cost.** A rewrite of a key's column reads both storages once more. Keys that really change, and deletes after a rewrite of the key in its transaction, still go as a `TRUNCATE`.

**Test.** `tests/defects/consumers/rewrite_of_parent_stops_subscriber.py`, and `crates/tidemark/tests/tools/replication/migrations.rs` and `random_migrations.rs`.
