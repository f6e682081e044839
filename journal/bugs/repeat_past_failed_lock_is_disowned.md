# The repeat of a block that went on past a failed lock got `55T06`

**How it showed.** Under a request id, a block's first query waited for an advisory lock under a savepoint, and got `55P03`. The block rolled back to the savepoint, wrote and committed.
Its true repeat got `55T06` at that query, where P74 promises `55T05`. So it was after a statement timeout, and if a query had been sent behind one that failed. Nothing took effect twice under the id.

**Cause.** A call that fails while its session waits for it, or that is never reached, is not kept in the transaction. So the id's fingerprint lacked it, and the repeat is judged by its first queries.

**Fix.** The transaction keeps a digest of each call that it drops (`DroppedCalls`). The id has one more fingerprint, in which those count as calls that were rolled back.
A repeat may match either, so it does not matter at which attempt the call failed. An earlier try, to ignore the mismatch once the repeat's own lock had failed, changed nothing: the id is checked before the lock is asked for.

**Tests.** `repeat_past_failed_lock_is_disowned.py` and `repeat_of_dropped_calls_is_disowned.py` in `tests/defects/sessions`.

**Cost.** Under an id, each call of a block with savepoints is hashed once more. The id and its record have a new field, of 17 bytes a call, if any call was dropped.

**Found in review.** At first this [did not hold across a migration](dropped_call_is_disowned_after_migration.md).
