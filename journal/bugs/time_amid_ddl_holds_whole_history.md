# A restore to a time amid DDL holds all history in memory

Class: crash

**Found by:** an independent test of [the fix for exact times](restore_until_a_time_has_next_moment.md), which caused it.

**How it showed:** a time amid a DROP TABLE took 127 MB after 86,000 commits, and 209 MB after 173,000. Times beside it took 50 MB.

**Cause:** to learn whether another site had the change before the time, the restore read every chain from its start, and kept an entry for each commit.

**Fix:** it reads back only to the change's own position, less the margin for clocks. Of what is not near the time, it keeps only changes of the schema.

**Cost:** none.

**Test:** `time_amid_ddl_holds_whole_history.py`.
