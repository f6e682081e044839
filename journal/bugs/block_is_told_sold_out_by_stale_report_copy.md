# A block was told "sold out" by a stale report copy

**Found by** an independent test of bookings.

**How it showed.** Inside BEGIN, a write found no row in a report copy, after the owner had answered a reopening. COMMIT succeeded.

**Cause.** The leader that confirms a fruitless write's reads passed over report copies, since no write may read one. A block that has written nothing yet may.

**Fix.** It asks their writers too, and the block runs again at that position. It then finds the row, and is forwarded. See [the rule](../answers-without-a-replay.md).

**Siblings.** A report copy that is read after the fruitless write, and one at a site that forwards nothing.

**Cost.** Such a block waits for a round trip to the copy's writer, and gets `55T02` if that is out of reach.

**Test.** The script of this name, and `answers_without_replay_are_stale`.
