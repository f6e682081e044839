# The repeat of a block that went on past a failed lock gets `55T06` (open)

**How it shows.** Under a request id, a block's first query waits for an advisory lock under a savepoint, and gets `55P03`. The block rolls back to the savepoint, writes and commits.
Its true repeat gets `55T06` at that query, where P74 promises `55T05`. If it goes on from the savepoint, its next query gets `55T05`. Nothing takes effect twice under the id.

**Cause.** A call that fails while its session waits for it is not kept in the transaction, so the id's fingerprint lacks it. The repeat is judged by its first query, which is that call.
A statement timeout or a cancel request would probably do the same; that was not run.

**What was tried.** Ignoring the mismatch once the repeat's own lock has failed changed nothing: the id is checked before the lock is asked for. Nor could it help once the lock is free.
The fingerprint would have to keep such calls, and still match a repeat in which they succeed. That was not built.

**Test.** `tests/defects/sessions/repeat_past_failed_lock_is_disowned.py`, which is expected to fail.
