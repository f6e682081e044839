# An unfinished restore takes writes

Class: wrong

**Found by:** a review of the manual's limits.

**How it showed:** `restore FOLDER` was stopped once it had made a table. The first administrator then sold a seat that the backup has as sold.

**Cause:** only incomplete rows are closed during a restore. Other roles are made last, so they cannot do this.

**Fix:** a restore makes each table with a mark in the catalog, `awaits_restore`. A write to such a table gets `55T02`, unless it is the restore's own. The marks go last,
after the request ids. `restore URL --table` does the same.

Closing every owner's rows was rejected: each restore would need the `placement_token`, and no constraint can be proved of closed rows. A setting on the first administrator
would not reach the connections that are open already.

**Cost:** a field in a table's entry, set only in format 11. One more change of the schema for each 32 tables. Reads still find the rows so far.
The first form of the fix broke a restore into nodes of an earlier release, which reject the mark. The restore now asks first, and leaves their tables open.

**Test:** `unfinished_restore_takes_writes.py`.
