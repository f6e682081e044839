# Eleven sequences of session commands differed from PostgreSQL

**How it showed.** The worst undid DISCARD ALL after a later error in its pipeline, so a pool's next user had the last one's
settings.

**Cause.** Each had its own, which `tests/defects/sessions/small_session_differences.py` names.

**Fix.** DISCARD ALL commits at once. A CLOSE behind a call that fails is undone. An error at Parse or Bind clears the request id.
A COPY is not idle. A cursor heeds IntervalStyle, and a FETCH its row limit. An INSERT's portal runs once. An error carries the
notices before it. A transaction's mode is fixed at its first command, and RELEASE restores it. A portal that is executed under
another `search_path` than at its Bind gets `0A000`.

**Test.** The tests in `crates/tidemark/tests/sessions/messages.rs`, and
`an_id_goes_with_a_query_that_fails_early_and_outlasts_a_rollback_to_a_savepoint` in `request_ids.rs`.

**Cost.** That refusal, and a new optional field in an error.
