# After a restore to before a sequence was widened and passed its old maximum, it gives `2200H` until it is widened again

**Found by** an independent test of the fixes to backups.

**How it showed.** After `restore --until` a point before a serial column became bigint, no site can insert into the table.

**Cause**, by reading: crates/sql/src/drawing/later.rs, `pass`: a later value beyond the restored maximum is clamped to that, so all below it counts as drawn.

**Fix.** Open; none has been tried. It came with the fix of `restore_until_gives_ids_again`, which is kept, since an id given twice is worse than a refusal. Merely dropping values past the maximum would forget the draws below it.

**Test.** `tests/defects/backups/restore_before_widening_exhausts_sequence.py`, which is expected to fail.
