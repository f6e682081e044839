"""A write whose holder has just gone out of reach is answered long after its `statement_timeout`.

Class: promise
Promise: P50: with `statement_timeout`, every statement ends by then.
Cause: it has committed, and the holder may go on booking by the old row until its assurance ends (crates/core/src/gateway/answers.rs).
Right outcome: any answer by the timeout.
"""

import time

from defaults import attempt, cluster, connect, sql, tidemark, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.berths]\nA = ["B"]\n') as (folder, sites):
    a, took = connect(sites["A"]), []
    sql(a, "CREATE TABLE berths (port text PRIMARY KEY, plan integer) WITH (tidemark.owner_column = port)")
    sql(a, "INSERT INTO berths VALUES ('A', 0)")
    sql(a, "SET statement_timeout = 100")
    for _ in range(3):
        tidemark(folder, "fault", "partition", "A", "rest", check=True)
        began = time.monotonic()
        attempt(a, "UPDATE berths SET plan = plan + 1 WHERE port = 'A'")
        took.append(round((time.monotonic() - began) * 1000))
        tidemark(folder, "fault", "heal", check=True)
        time.sleep(2)
verdict(max(took) > 400, f"with a timeout of 100 ms, the writes took {took} ms")
