"""Where a port's clock is ahead and its link is slower one way, a read under `max_lag = 0` misses a write that it had answered.

Class: wrong
Promise: P33, P36; docs/freshness.md: with `max_lag`, "`0` is the present". The manual states the exception (L27).
Cause: the floor of the view is the reader's own time. Nobody asks the writer how far it has answered.
Right outcome: the read shows every answered sale, or is refused.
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
        tries = [(attempt(a, SELL), attempt(b, READ), attempt(b, "SHOW tidemark.lag_ms")) for _ in range(10)]
    answered = [(sold, seen, lag) for sold, seen, lag in tries if isinstance(sold, list) and isinstance(seen, list)]
    lags = [lag[0][0] for sold, seen, lag in answered if seen > sold]
    return bool(answered), bool(lags), f"{len(lags)} of {len(answered)} reads at B missed an answered sale; their lag_ms: {lags}"


judge(stage)
