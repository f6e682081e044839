# Backups that said Saved could never be restored

**How it showed.** After `ALTER SEQUENCE ... AS bigint` on an identity's sequence, or with a failed index outside `public`, every
restore stopped at the same place.

**Cause.** The dump gave the identity a bound that its column's type refuses. The index was dropped as `"s.i"`, which names
nothing. Behind both: nothing tried the dump before it was needed, and one rejection ended the restore.

**Fix.** The dump makes the sequence with its column's type and then alters it, and older backups are read in the same way. An
index's name is taken from its statement.

`backup` now runs the restore's own steps on a catalog in memory, dumps that and compares (`backup/rehearsal.rs`). If they differ
it keeps the files, lists the objects and exits non-zero. `restore` goes on past any rejected object or row, and lists it. It
drops a unique index rather than lose a row to it, and makes a foreign key `NOT VALID` if parents may be missing. It revokes
EXECUTE before it makes any role, and makes none if that fails.

**Test.** `tests/defects/backups/good_backup_never_restores.py`; in `crates/tidemark/tests/backup/exactness.rs`,
`a_restore_goes_on_past_whatever_is_rejected_and_names_it`, `no_role_is_restored_with_a_right_that_it_did_not_have` and the
restore of `tests/backups/a4fe59d`; the unit test in `rehearsal.rs`; and `backup/migrations.rs`, which compares behaviour after
random DDL.

**Cost.** Each backup compiles its schema once. The manifest's format is 2, which earlier programs refuse.
