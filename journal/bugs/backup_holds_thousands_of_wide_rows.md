# `backup` held thousands of wide rows in memory

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** It died where wide rows followed narrow ones.

**Cause.** A page was sized only by the rows of the page before, and its whole answer was collected.

**Fix.** The reader keeps the first 16 MiB of an answer, and drops the rest as it comes. The next page begins after the last row that was kept, with one row.

**Cost.** The rows that were dropped are sent twice, at most 4,096 each time that the width jumps.

**Test.** `tests/defects/backups/backup_holds_thousands_of_wide_rows.py`.
