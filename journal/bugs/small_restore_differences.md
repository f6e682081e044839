# A restore ignored `setval` back, and brought back a dropped default

**How it showed.** `setval` to a value from before the backup had no effect. An owner column had its default again.

**Cause.** Only the undrawn values were kept. CREATE TABLE gives an owner column outside the key a default, and nothing dropped
it.

**Fix.** The backup has each site's whole blocks and its counter. The restore drops the default if the dump has none.

**Test.** `tests/defects/backups/small_restore_differences.py`;
`each_site_keeps_to_its_own_steps_of_a_sequence_and_can_set_it_back` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** An older backup does not say whose the drawn values were: see [older_backup_ignores_setval](older_backup_ignores_setval.md).
