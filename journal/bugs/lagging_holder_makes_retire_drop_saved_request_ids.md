# A holder that was down makes `retire --backup URL` drop saved request ids

Class: wrong

**Found by:** an independent test of backups.

**How it showed:** B, the only holder of an empty table of C's, was down. C took five bookings with request ids, sent them to A and saved them. C was lost, B came back, and C was retired with `--backup URL`. The heir had all five bookings, and did not call them incomplete, but each repeat booked again. With B up throughout, each took effect once.

**Cause:** `copied_through` in crates/tidemark/src/commands/backup/continuous/lost_port.rs cut the backup at the least of all tables' best copies, even if that copy lacks no write. The further copies are not cut, so their rows are kept without their ids. Saved rows of uncopied tables are left out for the same stretch.

**Fix:** that of [one_old_copy_holds_back_the_backup](one_old_copy_holds_back_the_backup.md), which has the same cause. The backup is read as far as the furthest holder got.

**Test:** `lagging_holder_makes_retire_drop_saved_request_ids.py`.
