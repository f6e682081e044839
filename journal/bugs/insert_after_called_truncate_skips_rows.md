# After a called procedure's TRUNCATE, `ON CONFLICT DO NOTHING` dropped the new rows

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** The block committed with the table empty. d35c3701 does so for a lasting table, and [a fix](large_temporary_table_cannot_be_dropped.md) had brought it to large temporary ones.

**Cause.** The TRUNCATE gives the table new storage, and the block's plan has the old. Every read and write refuses such a plan, but the search for a conflict did not, so a statement whose rows all conflict was never refused.

**Fix.** That search is refused too.

**Cost.** Such a block gets `0A000`, now also for a temporary table of over about 2,000 rows. Put the TRUNCATE in the block itself.

**Test.** `tests/defects/sql/insert_after_called_truncate_skips_rows.py`.
