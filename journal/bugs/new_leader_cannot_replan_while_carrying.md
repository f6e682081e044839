# Under "carry", a change of leader ends a port's replans

**Open.** Found while [carrying](../carrying.md) was built (J44).

**How it shows.** B replans while its eager peer A is lost. Once B's leader is killed too, every replan gets `55T01`. No answer is wrong.

**Cause.** Only the leader knows where its standing fences were granted. The next lifts them all, and A can grant no others.

**What a fix needs.** The grants in the site's logged state, as the late lane's terms are. That changes the format, and has not been tried.
A table's first write has no grant to keep: the lost peer may have read those rows at any position.

**Test.** The script of this name, which is expected to fail.
