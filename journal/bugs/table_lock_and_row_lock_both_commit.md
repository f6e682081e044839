# A `LOCK TABLE` and a lock on one of its rows both committed

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** It took a `DO` in the table's block, or a change of leader between the two commits.

**Cause.** A migration's table lock never loses, and every `DO` counted as a migration. A new leader refused only plain locks from before its time.

**Fix.** A `DO` counts only if its run has changed the catalog. A table lock from a time of which the leader knows too little is refused.

**Siblings.** [A claim that should lose to a table lock](claim_outlasts_table_lock_across_failover.md), across a change of leader.

**Cost.** A block with `LOCK TABLE` from `EXCLUSIVE` up gets `40001` after a change of leader, unless it changes the schema.

**Test.** `tests/defects/consumers/table_lock_and_row_lock_both_commit.py`, and a case in `of_two_holders_the_second_to_commit_loses_if_their_locks_conflict`.
