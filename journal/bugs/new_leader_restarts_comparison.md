# Each new leader started the comparison of copies afresh

**Found by** an independent reading of the manual's limits (L29).

**How it showed.** In the simulator, no pass ended while leaders changed more often than one takes. So the last tables were never compared.

**Cause.** Only the leader knew how far its pass had got.

**Fix.** It tells the members every 5 s, with what the pass has found. A restart of the whole site, or a step of the placement, still starts afresh.
The first try told only the key, and the test still failed. The place in the fragment's feed is needed too.

**Cost.** One optional field, in a message that now goes throughout a pass.

**Test.** `a_pass_that_outlasts_every_leader_still_ends`, in `simulator/tests/promises/comparing.rs`.
