# A committed change or large write could leave no audit line

**How it showed.** By asking what the manual's "a node that dies between a commit and its answer leaves none" excused.

**Cause.** Only the client's node wrote the line, once it knew the outcome.

**Fix.** The leader writes one too, at the end of a run that may commit (`executor/src/audit.rs`). The client's node could not do that: it does not know how many rows a function will write, and would have to log every write.

**Cost.** One more line for each audited statement. It lacks the origin, which a program does not carry. The commit path gains a look at each statement's first word.

**Test.** `a_large_write_and_a_change_are_audited_once_before_they_commit` in `crates/tidemark/tests/statements.rs`. By hand, a node that was killed while its answer waited for a holder left no line before the fix, and one after.
