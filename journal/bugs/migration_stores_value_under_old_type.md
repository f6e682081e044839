# A migration stored a value under a column's old type

**How it showed.** After DELETE, ADD UNIQUE and ALTER TYPE in one block, `'007'` was stored as `'7'`.

**Cause.** To describe a statement, the session replayed the transaction's DDL without the writes in between, and ignored a
failure.

**Fix.** If the DDL alone fails, the description replays all the calls up to the last DDL. The check of
`parameter_read_under_stale_schema` refuses whatever is still described wrongly.

**Test.** `a_migration_is_described_with_the_rows_that_its_changes_need` in `crates/tidemark/tests/sessions/schema_changes.rs`.

**Cost.** In such a block, each Parse runs those calls again.
