# A temporary table's default drew from whichever sequence had taken the name

**Found by** an independent test of temporary tables and renames.

**How it showed.** After a rename and a new sequence of the old name, the default drew from the new one.

**Cause.** DDL edits the texts of lasting tables, and cannot see those of another session's.

**Fix.** A temporary table keeps a hash of what each of its texts named (`compile/seals.rs`). A write gets `0A000` once one names something else. Reads and DROP still work.

**Siblings.** Checks, generated columns and index expressions, and the functions, types and labels in them, after a rename or a DROP.

**Cost.** PostgreSQL follows a rename. A function is known by its body, so replacing it also stops the writes. A table that an earlier release has made has no hashes.

**Test.** `tests/defects/sql/temporary_default_draws_from_another_sequence.py` fails without the fix. `crates/tidemark/tests/sessions/temporary.rs` has the siblings.
