# The repeat of a committed request heard an ordinary error

**How it showed.** A true repeat that could not be answered midway got `0A000`, or `55P03` if another session had its advisory lock. With a `lock_timeout`, so did one in one piece.
It came with [like_request_is_told_it_committed](like_request_is_told_it_committed.md). Before, these heard `55T05` or their answer.

A repeat is promised its first answer, and any other error has no effect. So a client could conclude that nothing was booked, and book again under a new id (P6). Only the error's text said otherwise.

**Cause.** The codes were chosen for why the answer could not be given, and not for what the client must do. A failed wait for a lock did not look at the id at all.

**Fix.** Midway such a request gets `40003`, whose rule is to keep the id. It is true also for another request that only begins alike.
After a lock's timeout or a deadlock, a request that may be a repeat asks the leader before it fails, and then gets `40003` midway, or `55T05` at its end.

**Test.** `tests/defects/sessions/committed_request_hears_plain_error.py`, which does not stage the deadlock.

**Cost.** One more trip to the leader for such a failure under an id. A repeat whose id lacks the answers gets `40003` each time, until it is sent in one piece or as a block: see [repeat_gets_no_answer](repeat_gets_no_answer.md).
