"""With two lanes and no fault, a prompt block that sends a NOTIFY loses try after try on a row that others change, where the same
block without it wins by its second.

Its COMMIT waits about a lead for a fence, which ends its lease. It is not the case that the manual excepts: every try has the
same rows, and reaches all its writes. So it is if the block ends with a SKIP LOCKED, and at times if it ends by drawing a
`serial`. The traffic can make those hidden tables late, but only once such a write has committed.

Class: promise
Promise: docs/guarantees.md: "Without faults, a block commits by its third try, if it uses the same rows each time and its
client is prompt." docs/transactions.md: "If the block wrote, its retry wins, by the third try at the latest."
Cause: crates/executor/src/executor.rs, `replay`, writes the notification's row only in the run that commits, under a new key
each time, so no rehearsal shows it. That private table (`TableId::NOTIFICATIONS`) is in the early lane, so `LateLane::needs`
(core/src/leader/commit/late/lane.rs) first asks for its fence at COMMIT. Claims and sequences' counters are early too:
`Foresight::new` (core/src/leader/time/chooser/foresight.rs) makes only the catalog's tables and indexes late.
Right outcome: every block commits by its third try, as the control's do, which end with a plain SELECT.
"""

import threading
import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 3
B = 3
[links]
A = { B = 100 }
[copies.sailings]
A = ["B"]
B = ["A"]
[copies.bookings]
[settings]
late_tables = ["sailings", "bookings"]
"""
ROW, BLOCKS, TRIES_MAX = "WHERE port = 'A' AND voyage = 7", 4, 10
LAST = {
    "NOTIFY": "NOTIFY booked",
    "SKIP LOCKED": "SELECT id FROM jobs FOR UPDATE SKIP LOCKED",
    "serial": "INSERT INTO receipts DEFAULT VALUES",
}


def sell_now_and_then():
    c = connect(sites["A"])
    while not stop.wait(0.04):
        attempt(c, f"UPDATE sailings SET free = free - 1 {ROW}")


def tries(c, id, last_statement):
    for number in range(1, TRIES_MAX + 1):
        try:
            sql(c, "BEGIN")
            [(free,)] = sql(c, f"SELECT free FROM sailings {ROW}")
            sql(c, f"UPDATE sailings SET free = {free - 1} {ROW}")
            sql(c, f"INSERT INTO bookings VALUES ('A', {id})")
            sql(c, last_statement)
            sql(c, "COMMIT")
            return number
        except psycopg2.errors.SerializationFailure:
            sql(c, "ROLLBACK")
    return float("inf")


with cluster(TOML, "--memory", "256") as (folder, sites):
    c, stop = connect(sites["A"]), threading.Event()
    sql(
        c,
        "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage)); CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))",
    )
    sql(c, "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE receipts (id serial PRIMARY KEY)")
    sql(c, "INSERT INTO sailings VALUES ('A', 7, 1000000); INSERT INTO jobs VALUES (1)")
    time.sleep(3)
    threading.Thread(target=sell_now_and_then, daemon=True).start()
    control = [tries(c, id, "SELECT 1") for id in range(50)]
    seen = {name: [tries(c, 100 * n + id, text) for id in range(BLOCKS)] for n, (name, text) in enumerate(LAST.items(), 1)}
    stop.set()
    if max(control) > 3:
        not_staged(f"the control needed up to {max(control)} tries")
    verdict(
        max(map(max, seen.values())) > 3,
        f"the blocks needed {seen} tries (inf: lost {TRIES_MAX} times), and the control's at most {max(control)}",
    )
