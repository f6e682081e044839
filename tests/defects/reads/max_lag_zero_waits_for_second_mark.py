"""Under `max_lag = 0`, a query of its own site's rows takes 120 ms at an idle site of one node, where it took 60 ms at d35c3701.

Class: promise. Only the time is wrong. A connection gets eight such answers a second.
Promise: journal/bugs/max_lag_zero_misses_own_sites_write.md: such a read "pays one round trip within the site", and this site has none.
Cause: the query first waits until the view passes its start (`View::is_recent_enough`, crates/core/src/read/attempt.rs), which takes a
mark, one in each `idle_mark_interval` of 60 ms. `Transaction::doubt` (crates/session/src/transaction/states/confirming.rs) now has the
leader confirm it as well, which by its length waits for the next mark.
Right outcome: one such wait at most.
The control allows a second of lag.
"""

import statistics
import time

from defaults import cluster, connect, not_staged, sql, verdict


def milliseconds(lag):
    sql(connection, f"SET tidemark.max_lag = '{lag}'")
    times = []
    for _ in range(21):
        began = time.monotonic()
        sql(connection, "SELECT * FROM berths")
        times.append(time.monotonic() - began)
    return round(1000 * statistics.median(times))


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE berths (id int PRIMARY KEY)")
    if (control := milliseconds("1s")) > 10:
        not_staged(f"the control took {control} ms")
    seen = milliseconds("0")
    verdict(seen > 100, f"a query takes {seen} ms")
