# A load stopped at a batch that the site said it had

**How it showed.** A batch's answer was lost, and a column was renamed before its repeat. The site answered `55T05`, and the load
gave that as its error and left the batch in doubt.

**Cause.** Since `repeat_after_migration_is_refused`, a repeated COPY that no longer fits its table gets `55T05`. The load did not know that code.

**Fix.** The batch is noted as loaded. That answer goes by the statement alone, but the load has compared the rows with its own digest before it repeats them.

**Test.** `a_batch_in_doubt_is_found_loaded_though_its_repeat_no_longer_fits_the_table` in `crates/tidemark/tests/load.rs`. The test of
`load_forgets_batch_in_doubt` now uses a batch that never committed, which still gets `42703`.

**Cost.** None. Since [repeat_is_misjudged_after_migration](repeat_is_misjudged_after_migration.md), such a repeat gets its first answer.
