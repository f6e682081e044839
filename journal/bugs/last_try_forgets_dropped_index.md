# A last try forgot an index that had been dropped

**How it showed.** In seed 17 of `--forward`, a block that was not forwarded lost three times with no fault. The first two tries lost at their `FOR UPDATE`.

**Cause.** Such a block has not come to its write, so its last lease fences the indexes of the rows that it has locked. That list left out dropped indexes, which writes keep up until every site has heard. The COMMIT then waited for a fence, and that ended the lease.

**Fix.** They are in the list.

**Test.** That seed, in `forwarded_writes_keep_every_promise_while_their_owners_hand_over_and_are_lost`.
