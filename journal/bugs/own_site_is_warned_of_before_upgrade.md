# A healthy site is warned of before the upgrade

**Found by** an independent test of recent fixes.

**How it showed.** Before `tidemark upgrade`, the loss of an unrelated port made each write under `await_holders` warn of the writer's own site.

**Cause.** Before format 11 a follower cannot say [how far it shows its site's own rows](awaited_write_skips_own_followers.md), and its slowest copy stood in for that.

**Fix.** A follower whose heartbeat lacks the field is not waited for.

**Cost.** Until the upgrade, such a write skips its site's followers, as in d253b174.

**Test.** By hand, since it needs d253b174's program: start three sites with that, replace every node's program, kill a port that the writer only copies from, and write.
