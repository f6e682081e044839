# Inside BEGIN, a write failed or changed nothing on a replaced row

**How it showed.** In an independent test of a one-way cut. Blocks at the holder got `23503`, raised, or inserted nothing, for want of a row that its owner had confirmed.

**Cause.** Such a statement asked the leader for its present with an empty program. That reads no copy, so it needed no assurance. It also asked only once in a block, and never during a turn.

**Fix.** The request lists the copies that the block has read, with their summaries, and `Currency` judges those like a run's own reads. The block asks again if it has read others since.
During a turn it counts from when the turn was asked for, since the clock may stand still for it.

**Test.** The script of this name.

**Cost.** One more trip to the site's leader for each such statement that has read a new copy. A request has one more optional field, which a leader of `d253b174` skips.
