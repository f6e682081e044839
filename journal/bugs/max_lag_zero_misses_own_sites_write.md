# Under `max_lag = 0`, a follower missed a write that its own site had acknowledged

**Found by.** An independent test of the core under wrong clocks.

**How it showed.** It took another port's clock 100 ms fast, or the leader's own 9 ms. The read reported no lag.

**Cause.** A read in one piece asked the leader only if it had read a copy. The site's own rows went by the follower's time, which trails the leader's while any clock is ahead.

**Fix.** Every transaction that allows no lag has the leader confirm it once, as the manual says.

**What failed.** The question is an empty transaction. A node with a nearly full disk refused that as it does a write, and so did a site that had restarted beside a dead one, where `backup --without` then failed. Three older tests caught it. A request now says when it asks only about own rows, and then passes both guards.

**Cost.** Such a read of the site's own rows pays one round trip within the site.

**Test.** `tests/defects/reads/max_lag_zero_misses_own_sites_write.py`.
