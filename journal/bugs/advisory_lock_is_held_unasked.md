# A session kept advisory locks that it was told it did not have

**How it showed.** Others waited for ever for a lock whose statement never ran, for the locks of rows that were never fetched, and
for a transaction's lock after a COMMIT in a pipeline.

**Cause.** Only `40001` and refusals took a lock back. The check on row limits knew only of writes. The site was told of a release
only at ReadyForQuery.

**Fix.** Each hold notes which call took it and which released it. When the run has concluded, `conclude_lock_calls`
(`session/src/locks.rs`) keeps what the client is told has run, and undoes the rest. A lock after the last row that is sure to be
fetched gets `0A000`. A release reaches the site before its answer is sent.

**Test.** `a_lock_that_its_client_is_not_told_of_is_given_back` in `crates/tidemark/tests/sessions/locks.rs`.

**Cost.** A cursor's query may not call an advisory lock.
