# An unfinished restore takes writes

Class: wrong

**Found by:** a review of the manual's limits.

**How it showed:** `restore FOLDER` was stopped once it had made a table. The first administrator then sold a seat that the backup has as sold.

**Cause:** only incomplete rows are closed during a restore. Other roles are made last, so they cannot do this.

**Open.** No fix has been tried. Closing every owner's rows would make each restore need the `placement_token`, and no constraint can be proved of closed rows.

**Test:** `unfinished_restore_takes_writes.py`, an expected failure.
