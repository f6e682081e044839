# A request that only began like the first was told that it had committed

**How it showed.** A request without BEGIN waited midway, at a Flush or a COPY, under an id that a like request had used. It got `55T05`, whatever it would have gone on with (P75),
and a true repeat got no answers (P74). That happened if either had a catalog query, a `SELECT 1` apart from its SET, an advisory lock or over 64 KiB of answers, or if the first was a block.
A string that had the first statements and then ROLLBACK got `55T05` too.

**Cause.** With no answers to give, the session judged the request by its first calls, as it must judge a block.

**Fix.** **Without BEGIN, only a request that has asked to commit, and has all the first's calls, can hear `55T05`.** To get that far it needs answers, so the id now has them:

- Catalog queries count like any others before a BEGIN. A driver ends its own look-up with a Sync, which would end such a transaction.
- Early answers count towards the role's memory, up to 16 MiB. With more, a write [keeps only those that fit](promised_rows_refused_for_early_answers.md), and a read leaves its id unused.
- The record has the calls of advisory locks. The leader has a repeat make those that succeeded, one by one, before it gives the answers that show them.
- A repeat that has had answers of its own, as when it overlaps the first, gets the rest if those were the same.

If it still cannot be answered midway, it gets [`40003`](committed_request_hears_plain_error.md). That gives the position, and says that the request may or may not be the one that committed. A ROLLBACK gets `55T06`.
Letting such a request run on to its end was rejected: it would meet the rows of its own first attempt, and a true repeat would get `23505` for ever.

**Test.** `tests/defects/sessions/like_request_is_told_it_committed.py`. `repeat_with_look_up_before_copy_is_refused.py` now demands the first answer, where it took `55T05`.

**Cost.** The memory above. A repeat waits for a lock as the first did, and takes a trip to the leader for each. The record has a new field, and the id two on its way to the leader.
A true repeat that cannot be answered midway no longer learns for certain that it has committed, unless it is sent again in one piece or as a block.

**What it does not cover.** A block is promised `55T05` at its first statement, so it counts as a repeat for as long as its statements are the first's. See also [repeat_gets_no_answer](repeat_gets_no_answer.md).
