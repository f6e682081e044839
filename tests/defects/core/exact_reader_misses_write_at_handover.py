"""Where a port's clock is ahead and its link is very slow one way, a write elsewhere misses its answered sales as it changes its leader.

Class: wrong
Promise: docs/freshness.md: a transaction that can write "also sees what other sites had answered by then". It states the exception (L27).
Cause: `must_ask` (leader/commit/currency.rs) goes by the clocks if there is no assurance and the writer has just been silent.
Right outcome: the reader sees every answered sale, or is refused.
"""

import os
import signal

from _fast_clock import around, judge

judge(lambda: around(lambda _, leaders: os.kill(leaders["A"]["pid"], signal.SIGTERM), delay=1100, nodes=(3, 1)))
