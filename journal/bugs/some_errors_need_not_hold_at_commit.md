# Some errors under a savepoint were not checked at COMMIT

**How it showed.** Two blocks committed a result that no serial order gives, one having acted on an error of DDL, or on a
function's `53400`.

**Cause.** `survive` dropped a failed call if it was DDL, or by its SQLSTATE alone.

**Fix.** Every error stays in the program, except an answer that is too large and an internal error. An error from the sites'
validation of a constraint cannot be replayed, so if it came from rows, the block can no longer commit writes (`0A000`).

**Test.** `an_error_must_hold_at_commit_whatever_its_code_or_statement` and
`a_block_cannot_commit_after_an_error_from_the_rows_of_another_site` in `crates/tidemark/tests/sessions/savepoints.rs`.

**Cost.** That refusal. Failed DDL runs again at each replay.
