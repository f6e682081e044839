"""Where a port's clock is ahead, a write elsewhere misses its answered sales while that port counts as silent, though its stream still comes.

Class: wrong
Promise: docs/freshness.md: a transaction that can write "also sees what other sites had answered by then". It states the exception (L27).
Cause: once B's pings go unechoed for 450 ms, `must_ask` (leader/commit/currency.rs) goes by the clocks, also for a reader that has asked.
Right outcome: the reader sees every answered sale, or is refused.
"""

from _fast_clock import around, judge
from _limits import must

judge(lambda: around(lambda folder, _: must(folder, "fault", "slow", "B", "1500")))
