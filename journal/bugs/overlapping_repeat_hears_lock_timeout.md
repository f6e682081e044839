# A repeat timed out on the lock of its own first attempt

**How it showed.** A block under a request id took an advisory lock, and had not yet committed. Its repeat, with a `lock_timeout`, got `55P03` for that lock. The first attempt then committed.
The error was true of the repeat, and nothing took effect twice under the id. But a client that has lost the first attempt's answer may take it for the request's failure, and book again under a new id (P6).
So it was with a statement timeout, a cancel request, a deadlock and the `false` of `pg_try_advisory_lock`, for a session's locks as for a transaction's.

**Cause.** After such a timeout the session [asks the leader whether the id is used](committed_request_hears_plain_error.md). Only a commit uses an id, and a lock did not say under which id it was held.

**Fix.** A session's row of locks has a hash of the role and id under which each was taken, for as long as it is held. The leader tells a claim whether a holder in its way has the same.
Such a repeat waits as before. If it gives up, for any reason, it gets `40003`, whose rule is to keep the id, or `55T05` if the id has been used by then.
The leader is now also asked about the id after a statement timeout or a cancel in a wait for a third session's lock.

**Tests.** `overlapping_repeat_hears_lock_timeout.py` and `repeat_fails_on_its_own_lock.py` in `tests/defects/sessions`. The search also found [repeat_meets_its_own_rows](repeat_meets_its_own_rows.md).

**Cost.** The row of locks and the claim each have a new field, which older ones read as empty, and a claim has a new result. A wait under an id that times out or is cancelled takes one more trip to the leader, with a new `statement_timeout`.
A session's lock keeps its id after a rollback, so another attempt hears `40003` until it is released.

**What it does not cover.** A refusal speaks only for its own attempt, as the interface says. A repeat can still be refused for load, or time out on a third session's lock or before the leader has answered,
while its first attempt is on its way and later commits. No node need know of that attempt yet. After an unknown outcome a client must keep its id through every error.

A lock that is taken before its request's SET has no id, and is like a third session's. That was staged, with a transaction's lock and a session's: the repeat got `55P03`, and the first attempt then committed.
The interface allows that answer, since the repeat had no effect and the id was not yet used. Sent again unchanged after the commit, it got `55T05`. A repeat that keeps the first's order has not even named its id when it times out,
so no node could know better. With the SET before the lock, or in the same string, the repeat gets `40003`.
