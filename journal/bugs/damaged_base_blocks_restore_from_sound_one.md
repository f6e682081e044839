# Damaged base blocks restore from sound one

**Found by** an independent test of backups.

**How it showed.** One damaged part of the newest base makes all later writes unrestorable, although an older base and every segment since are sound. Pruning then deletes those.

**Cause.** Only the newest base was tried, and pruning did not read the base that it kept.

**Fix.** Both read the base's rows first. A restore falls back to an earlier base of the chain. The first fix missed a damaged manifest, and `retire --backup`.

**Cost.** A restore reads each base twice, and pruning reads one.

**Test.** `tests/defects/backups/damaged_base_blocks_restore_from_sound_one.py`.
