# A rewrite doubled a consumer's rows if `truncate` was not published

**Found by.** An independent test of replication.

**How it showed.** The consumer had 5 rows of 3.

**Cause.** A rewrite was sent as a `TRUNCATE` and inserts, and only the first was filtered out.

**Fix.** A rewrite [notes what it did](../slots-and-the-past.md#rewrites), and is sent only in a form that the publication has whole.

**Siblings.** Writes in the same transaction, before a rewrite, a `TRUNCATE` or a `DROP TABLE`.

**Cost.** A rewrite that changes keys, or an insert or a delete after one in its transaction, gets `55000` if a publication could not send it.

**Test.** `tests/defects/consumers/rewrite_repeats_rows_where_truncate_is_not_published.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
