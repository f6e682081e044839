# A dump forgot a retired port's values after a restore

**Found by** an independent attempt to break the fixes of feeds, dumps and older foreign keys.

**How it showed.** After a retirement, a backup and a restore, `pg_dump` set a sequence behind numbers in the dumped rows.

**Cause.** No backup keeps [the notes of counters](dumped_sequence_misses_values_kept_elsewhere.md), and a retired site cannot tell again.

**Fix.** A folder has the furthest counter of the sites that have left. A restore keeps that in the sequence, with those of any site that the new cluster lacks.
It sends them before the floor, where a node of the earlier release passes over them. The restore of a continuous backup takes each retired site's own counter.
To raise the floor instead would have used up the blocks beneath it.

**Cost.** A folder has only what was told. For a port that left before format 11, a dump still goes by the rows.

**Test.** `tests/defects/tools/dump_forgets_retired_ports_values_after_restore.py`.
