# Under "carry", a change of leader ends a port's replans

**Found** while [carrying](../carrying.md) was built (J44).

**How it shows.** B replans while its eager peer A is lost. Once B's leader is killed too, every replan gets `55T01`. No answer is wrong.

**Cause.** Only the leader knows where its standing fences were granted. The next lifts them all, and A can grant no others.

**Fix.** The log already has every request, grant, postponement and lift, so the site's state now keeps what they come to (`site/asked.rs`). A new leader keeps the standing fences that a suspended peer has granted, and lifts the others one by one.

We first meant to lift all fences later, when the peer is back. But that notice would also lift those that the new leader had announced meanwhile.

**Cost.** One optional field of the state, in format 11. An upgraded site begins to keep it at its next change of leader.

**Left.** A table's first write has no grant to keep: the lost peer may have read those rows at any position. A leader that is lost before it has suspended the peer leaves none either.

**Test.** The script of this name.
