# A block committed after a column was widened that it had been told was too narrow

**How it showed.** Under a savepoint, `INSERT INTO t VALUES (1, '5000000000')` got `22003` at Parse. Another client made the column `bigint`, and the block then committed. So did those that had got `22P02` or `22007`. In a query string the same block got `40001`.

**Cause.** [Only errors of classes 42 and 3F](error_at_parse_need_not_hold_at_commit.md) left a call for COMMIT to check. But a quoted literal is read as its column's type, so class 22 tells of the schema too.

**Fix.** Class 22 leaves such a call as well (`describe_for_client` in `crates/session/src/session/extended.rs`).

**Test.** `tests/defects/sessions/literal_error_need_not_hold_at_commit.py`, which said DEFECT before the fix.

**Cost.** None known.
