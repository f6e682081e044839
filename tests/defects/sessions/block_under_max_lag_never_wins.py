"""With no fault, a booking that is sent a statement at a time never commits under a small `tidemark.max_lag`, while others sell the same sailing.

Each try gets 40001, however promptly it is retried. It takes a `max_lag` below the time by which the site's clock trails, here one link of 75 ms.
So 0 does it, which the manual offers to writers that must see a declared late table fresh. Other runs showed it with two lanes too.

Severity: no progress, for as long as the row is sold. No row is wrong. 3572b16b does the same.
Promise: docs/guarantees.md, "Without faults, a block commits by its third try". docs/freshness.md, "The first two also hold for transactions that write".
docs/settings.md, "`max_lag` counts from the transaction's first query".
Cause: the COMMIT carries the block's `max_lag` (crates/session/src/transaction/states.rs:545), and the leader counts that from the COMMIT's own
arrival (crates/core/src/leader/commit/transaction.rs:120). So it waits for the clock (scheduler/attempt.rs:59), which ends its lease, and
the writers that were held back go first. A trial build passes whose COMMIT sends the snapshot's position as `after` instead.
By reading, the request for the lease (states.rs:311) lacks the demand too, so the first query waits for the clock within its turn.
Right outcome: three tries at most, as in the controls, which have no `max_lag` or a large one.
"""

import threading
import time

from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

BOOKING = [
    "BEGIN",
    "SELECT 1 FROM sailings WHERE port = 'A' AND free > 0",
    "SELECT free FROM sailings WHERE port = 'B'",
    "UPDATE sailings SET free = free - 1 WHERE port = 'B'",
    "COMMIT",
]
TRIES_MAX = 8


def sell():
    connection = connect(sites["B"])
    while not is_over.wait(0.01):
        attempt(connection, "UPDATE sailings SET free = free - 1 WHERE port = 'B'")


def tries(connection):
    """How many it takes, or "never"."""
    for number in range(1, TRIES_MAX + 1):
        code = next((answer for text in BOOKING if isinstance(answer := attempt(connection, text), str)), None)
        if not code:
            return number
        code == "40001" or not_staged(f"a booking got {code}")
        attempt(connection, "ROLLBACK")
    return "never"


def bookings(max_lag):
    connection = connect(sites["B"])
    sql(connection, f"SET tidemark.max_lag = '{max_lag}'")
    time.sleep(2.1)
    return [tries(connection) for _ in range(3)]


with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 150 }\n[copies.sailings]\nA = ["B"]\n', "--memory", "256") as (
    folder,
    sites,
):
    patiently(sites["A"], "CREATE TABLE sailings (port text PRIMARY KEY, free int)")
    [patiently(sites[port], f"INSERT INTO sailings VALUES ('{port}', 999999)") for port in "AB"]
    is_over = threading.Event()
    (rival := threading.Thread(target=sell, daemon=True)).start()
    seen = {max_lag: bookings(max_lag) for max_lag in ["", "1s", "50ms", "0"]}
    is_over.set(), rival.join()


def is_late(max_lag):
    return any(it == "never" or it > 3 for it in seen[max_lag])


(is_late("") or is_late("1s")) and not_staged(f"a control lost too often: {seen}")
verdict(is_late("50ms") or is_late("0"), f"by max_lag, the tries that three bookings took, of at most {TRIES_MAX}: {seen}")
