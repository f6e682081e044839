# A scan showed a deleted row

**How it showed.** This was suspected from reading, and then reproduced in the store's own tests: a scan that stood still while a deletion
was written back and swept showed the row as it was before the deletion. A reseed or a comparison of copies could have met it too.

**Cause.** A scan merges an iterator of RocksDB, made at its start, with the rows that were then dirty. After a write-back it read those
afresh. If the deletion had been swept meanwhile it found nothing, and the old iterator's version went through.

**Fix.** The scan notes what it found afresh, and leaves out any older version of that row (`store/src/state/read.rs`).

**Test.** `a_scan_shows_no_row_whose_deletion_is_written_back_and_swept_while_it_runs` in `crates/store/tests/disks/store.rs`.

**Cost.** A lookup for each row of a scan, in a map that is nearly always empty. Not measured.
