# A role with no rights stopped writes by waiting for a lock

**How it showed.** 800 connections of a role with no rights waited for an advisory lock, and other users' writes got `53T01`.

**Cause.** Each try at a lock is a commit that the node makes as the founder, so the rule that keeps readers off the leader never saw it.

**Fix.** Taking an advisory lock needs the right to write. Unlocking stays open to all, since pools send it. Waiting is no cheaper than it
was: a role that may write can still overload its site, by waiting for locks as by writing.

**Test.** `a_role_that_may_not_write_takes_no_advisory_lock` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** Readers get `42501` for advisory locks, which PostgreSQL gives them.
