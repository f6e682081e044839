# A slot from before the first publication missed a TRUNCATE

**Found by.** An independent test of replication.

**How it showed.** Its consumer kept deleted rows.

**Cause.** Former storages were noted only once there had been a publication.

**Fix.** They are always noted.

**Siblings.** Dropped tables and columns before the first publication.

**Cost.** Up to 256 more entries in the catalog of a cluster that never replicates.

**Test.** `tests/defects/consumers/slot_older_than_publications_misses_truncate.py`, and `crates/tidemark/tests/tools/replication/migrations.rs`.
