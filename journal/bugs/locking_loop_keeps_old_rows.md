# A FOR loop with FOR UPDATE kept every row that it changed

**How it showed.** `FOR r IN SELECT k FROM t FOR UPDATE LOOP DELETE ...` got `54000` on 100,000 rows of 3 KB. A transaction may write that many, and this one could before [the fix for changed rows](locking_cursor_shows_changed_row.md).

**Cause.** That fix ran the loop's body while its query was still reading. So the query's snapshot had to keep the old contents of each row that was written, which count toward a statement's 256 MiB.

**Fix.** Unless it calls a function or has a `FOR UPDATE` in a subquery, the query reads all its rows first, as it used to. Its snapshot then keeps only keys, which are enough to notice a change ahead (`Snapshots::end_reading`).
It still keeps the rows if a statement around it needs them.

**Test.** `tests/defects/sql/locking_loop_keeps_old_rows.py`.

**Cost.** About 100 bytes for each key that the body writes.
