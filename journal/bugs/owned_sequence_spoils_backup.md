# A column that owned two sequences spoiled every backup

**How it showed.** Backups said "Saved", and every restore stopped before any row.

**Cause.** DROP COLUMN dropped only the first sequence, so the dump named a dropped column. For an identity column, each owned
sequence was dumped as the identity.

**Fix.** DROP COLUMN drops all of them. An identity's sequence is the one that its default draws from, in the dump, in ALTER and
DROP IDENTITY, and in `pg_get_serial_sequence`. In an older backup, a sequence of a dropped column comes back without an owner,
and the identity's is taken to be the one with the made-up name.

**Test.** `tests/defects/backups/owned_sequence_spoils_backup.py`; `a_backup_that_its_own_release_could_not_restore_comes_back` in
`crates/tidemark/tests/backup/exactness.rs`.

**Cost.** An older backup does not say which of the two is the identity's. If neither has the made-up name, the choice may be
wrong.
