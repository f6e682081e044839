# The check expected a lost port's write that only an undone copy had been sent

**Found by** `simulate --mixed --seed 980004668` at `6da57b33`, as a breach of serializability: a sum at the heir lacked one row.

**Cause.** The check's. B wrote that row while a change was giving A a copy, and the change was undone. B was then lost, with its only holder, C, 15 s behind.
A could never read the row, and the heir called B's rows incomplete. The check counted whatever any survivor had been sent. It knew better only for a port that is lost amid a change.

**Fix.** For a port that is lost after the changes too, what a site was sent does not count if that site is no holder and another survivor is. If a survivor had read the row, the replay still fails.

**Test.** That seed fails at that commit, and passes there with this change alone.
