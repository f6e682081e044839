# A deferred check counted again for each child

**How it showed.** One transaction loaded 99,990 small rows with 18 deferred foreign keys each, and then their one parent. It got `54000`, though 100,000 rows are promised (P8).
It had committed until [the scratch got a limit](few_rows_fill_memory.md), and was found by a review of that.

**Cause.** The scratch counts every change, and never gives any back. Each child deferred the same 18 checks again, so 18 entries counted as 1,800,000.

**Fix.** A check that has been deferred already is left alone. A rollback that takes it back also takes back every child that came after it.

**Test.** `tests/defects/sql/repeated_deferred_check_counts_again.py`. It also rolls back the first and the second of two children that await one parent.

**Cost.** One more look into the scratch for each child that lacks its parent. Checks that differ still count, with 128 bytes beyond their names and values, and again when they are made.
