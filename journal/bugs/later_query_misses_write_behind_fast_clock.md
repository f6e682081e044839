# Behind a fast clock, a block's later query misses answered writes under `max_lag = 0`

**Found by** reading [the fix for its first query](max_lag_zero_misses_write_behind_fast_clock.md).

**How it shows.** As there, if the block's first query reads none of that port's rows.

**Cause.** Writers were asked only before the first answer.

**Fix.** Before its first answer, such a block has every writer asked. It waits for none that is silent, and for a second at most. The leader names the copies
whose writers did not answer, and a later read of those gets `55T02`. A limit that is set inside a block asks in the same way, since it moves the snapshot anyway.

Asking at the later query was given up on paper. The answer also covers writes from after the block began, so `pg_dump` would get `40001` beside any writer.

**Cost.** The first query of each such block takes a trip to its leader, a round trip to the farthest writer and that writer's lag, even if it reads no copy.
Beside a lost port, a later query of its eager copies is now refused. It needs format 12.

**Test.** The script of this name.
