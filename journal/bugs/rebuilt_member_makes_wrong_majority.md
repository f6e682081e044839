# A wrong member and one that was rebuilt from it outvoted the sound one

**Found** while [comparing copies](../comparing-copies.md) was built (J34).

**How it showed.** In the simulator: a member loses a row with no checksum failing, and a second takes its snapshot. The next check has the third, which has the last good copy, rebuilt from them.

**Cause.** Two copies of one store counted as two votes.

**Fix.** A store says whose it is, and a snapshot carries that along, through restarts too. A majority outvotes a member only if two of its stores have different origins. Otherwise the difference is reported as a dispute, and nothing is changed.
A member takes its store for its own once a whole pass has found all members to agree on it.

**Cost.** If it is the third member that goes wrong before that pass, an operator must mend it: the two cases look the same. One optional field each in the state, in an answer and in the standing.

**Left.** Wrong rows answer until they are compared and, in a dispute, until they are written anew. To prevent the first, every read would have to ask a second node. The schema is compared only within a site.

**Test.** `a_wrong_member_and_one_that_was_rebuilt_from_it_do_not_outvote_the_third` and `a_rebuilt_member_has_a_vote_of_its_own_once_all_have_agreed`.
