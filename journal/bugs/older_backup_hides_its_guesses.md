# A restore of a backup of a4fe59d guessed in silence, and left out a function

**How it showed.** Where an identity column owned two sequences, `restore` gave it the one with the made-up name and exited 0, although that may be
what is left of a `serial`. A function whose argument's default named a function or a sequence outside `public` was not made. If `public` had that name too, it was taken.

**Cause.** That release wrote each sequence that the column owns as its identity's. And it looked up a default's names under each caller's search path,
so the backup has no schema for them.

**Fix.** A name that only one schema has is looked up there, and stored with that schema (`mend_argument_defaults` in `sql/src/dump/a4fe59d/statements.rs`).
If several have it, or a column has two sequences, the backup does not settle the matter. `restore` then makes its guess, names the object and fails.

**Test.** `tests/defects/backups/older_backup_hides_its_guesses.py`; `a_backup_that_its_own_release_could_not_restore_comes_back`.

**Cost.** Such a restore exits non-zero even if the guess is right.
