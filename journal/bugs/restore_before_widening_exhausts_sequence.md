# After a restore to before a sequence was widened and passed its old maximum, it gives `2200H` until it is widened again

**Found by** an independent test of the fixes to backups.

**How it showed.** After `restore --until` a point before a serial column became bigint, no site can insert into the table.

**Cause**, by reading: crates/sql/src/drawing/later.rs, `pass`: a later value beyond the restored maximum is clamped to that, so all below it counts as drawn.

**Fix.** Later values are kept by run, where a `setval` ends a run. A run that began when the sequence's floor was beyond the restored bounds, and lies wholly beyond them, is passed over.
Merely dropping values past the maximum would forget the draws below it, and one bulk draw that crosses it.

**Cost.** A site that has really drawn up to the old maximum gets `2200H` until the sequence is widened again, as it must.

**Test.** `tests/defects/backups/restore_before_widening_exhausts_sequence.py`.
