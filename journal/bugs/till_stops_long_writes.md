# One terminal stopped a site's long writes

**How it showed.** A role that might only call one function ran endless loops that named it, and every write of more than a few milliseconds
timed out.

**Cause.** The leader's four places for long runs, and the two threads behind them, went to whoever came first.

**Fix.** A request says which role sent it. A role gets a place only while more are free than it has, and roles outside `tidemark_writer`
never get the last (`core/src/leader/commit/long.rs`). There are four threads by default, so that a place is a thread. Such roles also get only
half of a node's threads for open blocks. What [several terminals together](three_roles_keep_long_writes_waiting.md) could do was mended later.

**Test.** `terminals_that_compute_for_ever_leave_room_for_a_long_write` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** A role other than the first administrator runs two long writes at once, not four. Long writes may use four cores, not two.
`Request` has a new optional field.
