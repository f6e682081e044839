# A large temporary table could be neither truncated nor dropped

**Found by** an independent test of large tables.

**How it showed.** Both got `54000` at 550,000 rows with three indexes.

**Cause.** They deleted every row in their own transaction.

**Fix.** They delete a mebibyte of each part, and leave a note for [the background sweep](left_temporary_rows_refuse_all_temporary_tables.md). After a TRUNCATE, a part that has rows left gets a new id.

**Siblings.** `DROP INDEX`. A transaction's own rows all go at once, so `ON COMMIT DROP` still commits none.

**Cost.** The space comes back some seconds later.

**Test.** `tests/defects/limits/large_temporary_table_cannot_be_dropped.py` fails without the fix. `crates/tidemark/tests/sessions/temporary.rs` has the siblings.
