# A claim that had lost to a `LOCK TABLE` committed under the next leader

**Found by** reading the fix of [a sibling](table_lock_and_row_lock_both_commit.md).

**How it showed.** The claimant's COMMIT got `40001` only if the leader stayed.

**Cause.** A lock on a row deletes the claims that it beats, but one on a table was only in the leader's memory.

**Fix.** It deletes them too (`claims::displace`).

**Siblings.** So many rows' locks that they count as the table's. And a claim that was made between a plain lock's run ahead and its commit: the look for it is now validated (`exists_at_commit`). That one was not staged.

**Cost.** A `LOCK TABLE` reads its table's claims. Each plain lock takes one of the 32 reads that a run ahead can keep, and in a long run it is a read like any other.

**Test.** `tests/defects/consumers/claim_outlasts_table_lock_across_failover.py`.
