# Behind a fast clock, a block's later query misses answered writes under `max_lag = 0`

**Found by** reading [the fix for its first query](max_lag_zero_misses_write_behind_fast_clock.md).

**How it shows.** As there, if the block's first query reads none of that port's rows.

**Cause.** Writers are asked only before the first answer.

**Open.** Two fixes were given up on paper.
- Ask at the later query. The answer also covers writes from after the block began, so with right clocks the snapshot would move, and `pg_dump` would get `40001` beside any writer.
- Ask every writer at the first query. The block would then wait for ports whose rows it never reads, and be refused beside a lost one.

**Test.** The script of this name, which is expected to fail.
