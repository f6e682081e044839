# A restore gave again what an open block had drawn after its setval

**How it showed.** A block called `setval` and drew 2, 3 and 4. A backup was taken while it was open, and the restored cluster gave 2, 3 and 4 (P89).

**Cause.** Such values are [set aside](draws_after_setval_are_given_twice.md) beyond the site's counter, and a backup had only the counter.

**Fix.** A backup has the counter as past them (`furthest_counter` in `sql/src/drawing/aside.rs`).

**Test.** `tests/defects/backups/restore_gives_values_that_were_set_aside.py`.

**Cost.** A gap after the restore, from the counter to those values. The backup's format is the same.
