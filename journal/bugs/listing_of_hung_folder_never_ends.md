# A listing of a hung folder never ends

Class: hang

**Found by:** a reading of the continuous backups.

**How it showed:** Only writes and some reads of a backup's folder had a time limit, so a mount that died during a listing stopped the saver with no error.

**Cause:** object_store limits the time only of requests to S3.

**Fix:** Each answer of a listing or a deletion must come within 30 s, and each object that a restore reads within 10 minutes.

**Cost:** None. Opening the folder still has no limit.

**Test:** `a_folder_that_hangs_is_given_up_whatever_is_asked_of_it` in crates/archive/src/bucket.rs.
