"""Where a port's clock is ahead and its link is slower one way, a block's second query under `max_lag = 0` misses a write that it had answered.

Class: wrong
Promise: P36; docs/freshness.md: with `max_lag`, "`0` is the present".
Cause: writers were asked how far they have answered only for what a transaction reads before its first answer.
Right outcome: the query shows every sale that was answered before the block began, or is refused.
"""

import time

from _fast_clock import READ, SELL, judge, ports
from _limits import must
from defaults import attempt, connect, sql


def stage():
    with ports() as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(b, "SET tidemark.max_lag = 0")
        must(folder, "fault", "slow", "A", "200")
        time.sleep(6)
        tries = [(attempt(a, SELL), [attempt(b, it) for it in ("BEGIN", "SELECT 1 + 1", READ, "ROLLBACK")][2]) for _ in range(10)]
    misses = [seen > sold for sold, seen in tries if isinstance(sold, list) and isinstance(seen, list)]
    return bool(misses), any(misses), f"{sum(misses)} of {len(misses)} blocks at B missed an answered sale"


judge(stage)
