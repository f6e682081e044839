# The time to restore a table's checks grew with their square

**How it showed.** `backup`, which rehearses the restore, took 2.9 s for a table with 400 checks and 200 defaults, and 61 s for
one with 1,600 and 800. A restore ran the same statement under a limit of 600 s.

**Cause.** Each ADD CHECK and SET DEFAULT compiled all the table's checks and defaults.

**Fix.** Under `tidemark.restoring`, ALTER TABLE adds them all and compiles them once (`restore_texts` in `sql/src/ddl/alter.rs`).
The larger table now takes 0.3 s to back up and 0.7 s to restore.

**Test.** `the_work_of_restoring_a_tables_checks_grows_only_with_their_number` in `crates/sql/tests/engine/limits.rs`.

**Cost.** None known. If one of them is rejected, `restore` still adds the others one by one, each in a statement of its own.
