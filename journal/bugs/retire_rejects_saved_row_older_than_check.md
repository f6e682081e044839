# `retire` could not load a row that was older than a `NOT VALID` check

**Found by** an independent test of backups.

**How it showed.** It could not end, and advised giving the saved writes up.

**Cause.** The rows were tried against every check.

**Fix.** A lost site's row is held only to the checks that all stored rows must pass: those that are valid, and give the same answer at any time.

**Siblings.** A check that uses `now()` rejected rows too, and kept a copy's rows from being accepted.

**Cost.** None.

**Test.** `tests/defects/recovery/retire_rejects_saved_row_older_than_check.py`, and `tests/defects/recovery/rows_are_read_by_other_types.py`.
