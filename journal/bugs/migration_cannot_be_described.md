# A migration failed at its next prepared statement or COPY

**How it showed.** `42P01` or `42703` for what the block had just made, after DDL that needed the block's own DELETE.

**Cause.** To describe a statement, the session replayed the transaction's DDL without the writes in between, and ignored a
failure.

**Fix.** If the DDL alone fails, the description replays all the calls up to the last DDL.

**Test.** `a_migration_is_described_with_the_rows_that_its_changes_need` in `crates/tidemark/tests/sessions/schema_changes.rs`.

**Cost.** In such a block, each Parse runs those calls again.
