# A repeat lacked a short answer that was easy to keep

**How it showed.** A block committed under an id, and its statements were sent again without BEGIN. Or a request set its id after a Flush, and was repeated. Each got `55T05` or `40003`, and not its first answer (P74).
It was a part of the fourth case of [repeat_gets_no_answer](repeat_gets_no_answer.md).

**Cause.** Only a transaction that had an id and no BEGIN kept its answers.

**Fix.** A transaction without BEGIN keeps 4 KiB of early answers even if it has no id yet. A block under an id keeps as much, up to its first savepoint, advisory lock or catalog query: the id does not
record those for a block, so later answers might go to the wrong call, or tell of a lock that is not held. For the same reason no answers are given if only the [dropped calls](repeat_past_failed_lock_is_disowned.md) make a request match.

**Test.** `tests/defects/sessions/repeat_lacks_short_answer.py`. Three scripts used these cases for an id that has no answers, and now make the answer 5,000 bytes long:
`committed_request_hears_plain_error.py`, `like_request_is_told_it_committed.py` and `repeat_gets_no_answer.py`.

**Cost.** Up to 4 KiB more in the record of a block's id, and in the memory of a transaction that waits at a Flush. The id has a new field on its way to the leader.
