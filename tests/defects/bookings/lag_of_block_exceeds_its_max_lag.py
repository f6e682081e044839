"""A block that writes under `tidemark.max_lag = 0` commits, and `SHOW tidemark.lag_ms` then reports a lag, although its position
is later than its start.

Class: promise
Promise: docs/settings.md: `tidemark.lag_ms` is "How far that transaction's view was behind the moment it began", and `max_lag`
"Waits for a view this fresh, or else refuses".
Cause: crates/session/src/transaction/conclusion.rs, `Receipt::of_leader`, takes the leader's lag, which counts from the
arrival of the COMMIT. `freshness_at_leader` (transaction/mod.rs) rightly counts `max_lag` from the first query, but nothing
corrects the receipt. The view itself is fresh enough.
Right outcome: 0, as for the control, which sends the same statements in one piece.
"""

import time

from defaults import cluster, connect, sql, verdict

TOML = """[sites]
A = 1
B = 1
[links]
A = { B = 150 }
[copies.plans]
A = ["B"]
"""
TEXTS = ["SELECT count(*) FROM plans WHERE port = 'A'", "INSERT INTO bookings VALUES ('B', random())"]


def lag_after(texts):
    [sql(c, text) for text in texts]
    return int(sql(c, "SHOW tidemark.lag_ms")[0][0])


with cluster(TOML, "--memory", "256") as (folder, sites):
    c = connect(sites["B"])
    sql(
        c,
        "CREATE TABLE plans (port text, id int, PRIMARY KEY (port, id)); CREATE TABLE bookings (port text, id float8, PRIMARY KEY (port, id))",
    )
    time.sleep(2)
    sql(c, "SET tidemark.max_lag = 0")
    control = [lag_after(["; ".join(TEXTS)]) for _ in range(8)]
    seen = [lag_after(["BEGIN", *TEXTS, "COMMIT"]) for _ in range(8)]
    verdict(max(seen + control) > 1, f"under max_lag = 0, blocks reported lags of {seen} ms, and the same in one piece {control}")
