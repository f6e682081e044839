# `pg_stat_activity` showed a password that a procedure gave a role

**Found by.** The search for siblings of [the audit log's leak](audit_log_shows_password_that_text_does_not_betray.md).

**How it showed.** After `CALL add_clerk('secret')`, the idle connection's `query` had the secret until its next statement.

**Cause.** The view had a rule of its own, which looked only for the word `PASSWORD`.

**Fix.** It goes by the statement log's rule, for each statement of a string.

**Siblings.** `DO`, and a `CREATE` or `ALTER` that may call a function. A query or a write keeps its arguments in both places: its functions cannot change roles, so no role is given that password.

**Cost.** Such a string is shown with no constants at all.

**Test.** `states_and_waits_follow_a_session_and_its_end_frees_what_it_held` in `crates/tidemark/tests/activity.rs`.
