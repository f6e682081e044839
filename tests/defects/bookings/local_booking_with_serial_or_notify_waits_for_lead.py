"""A booking function that draws a `serial` id, or notifies, takes longer than a round trip to the other port for its first
hundred calls, while `EXPLAIN` says "late, and local".

Class: promise
Promise: docs/local-writes.md: "A local write waits only for its own site's disks." The lanes come "Within a second of CREATE
FUNCTION, so the first call is local", and "a table that has no copies is late too". `EXPLAIN` ends with "each read or write
that keeps it from committing locally. If there is none, the line ends in `and local`."
Cause: crates/core/src/leader/time/chooser/foresight.rs, `Foresight::new`, makes only the catalog's tables and indexes late.
Sequences' counters, notifications and claims stay early until samples of the traffic move them, so each such write waits for
the lead. block_with_notify_never_wins.py has the same cause.
Right outcome: each kind takes a few milliseconds, as the control does, which only sells. Or `EXPLAIN` does not call it local.
"""

import statistics
import time

from defaults import cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 3
B = 3
[links]
A = { B = 150 }
[copies.sailings]
A = ["B"]
B = ["A"]
[copies.bookings]
[settings]
late_tables = ["sailings", "bookings"]
"""
REST = {
    "control": "",
    "with_serial": "INSERT INTO bookings (port) VALUES ('A');",
    "with_notify": "PERFORM pg_notify('booked', '');",
}


def milliseconds(name):
    time.sleep(0.05)
    began = time.monotonic()
    sql(c, f"SELECT {name}()")
    return (time.monotonic() - began) * 1000


with cluster(TOML, "--memory", "256") as (folder, sites):
    c = connect(sites["A"])
    sql(
        c,
        "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage)); CREATE TABLE bookings (port text, id bigserial, PRIMARY KEY (port, id))",
    )
    sql(c, "INSERT INTO sailings VALUES ('A', 7, 1000)")
    for name, rest in REST.items():
        sql(
            c,
            f"CREATE FUNCTION {name}() RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE sailings SET free = free - 1 WHERE port = 'A' AND voyage = 7 AND free > 0; {rest} END $$",
        )
    time.sleep(3)
    medians = {name: round(statistics.median(milliseconds(name) for _ in range(15))) for name in REST}
    is_local = {name: sql(c, f"EXPLAIN SELECT {name}()")[-1][0].endswith("and local") for name in REST}
    if medians["control"] >= 50:
        not_staged(f"the medians were {medians} ms")
    verdict(
        any(is_local[name] and medians[name] > 150 for name in REST),
        f"the medians of 15 calls were {medians} ms, and EXPLAIN called them local: {is_local}",
    )
