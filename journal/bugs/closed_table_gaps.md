# TRUNCATE and `backup` overlook an unfinished restore

Class: wrong

**Found by:** an independent test of [the fix that closes such tables](unfinished_restore_takes_writes.md).

**How it showed:** after a restore was killed, `backup` saved 20,000 of 300,000 rows with no warning. TRUNCATE succeeded, and the restore could not resume.

**Cause:** only writes of rows looked at `awaits_restore`.

**Fix:** TRUNCATE makes the same check. `tidemark.schema_state` names such tables, and `backup` lists them among its flaws. So it keeps the folder and fails, as `restore --check` then does.

**Cost:** none. DROP and ALTER stay open, since they are the ways to give a restore up.

**Test:** `unfinished_restore_takes_writes.py`.
