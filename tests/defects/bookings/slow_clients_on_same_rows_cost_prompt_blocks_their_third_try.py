"""With no fault, prompt blocks still lose their third try, if two slow clients at each port lock the same few rows.

Two ports with two lanes have four prompt clients each. A block may read the other port's rows, and then locks and writes some of its own.

Class: promise
Promise: docs/guarantees.md: "Without faults, a block commits by its third try, if it uses the same rows each time and its client is
prompt."
Cause: not traced. The verdict says how long each lost third try took: 2 s or more means that it waited in vain for its lease
(crates/core/src/leader/commit/leases.rs).
Right outcome: no prompt block loses a third try. Without slow clients that is rare, but it counts too.
"""

import random
import threading
import time

from defaults import attempt, cluster, connect, sql, verdict

TOML = """sites = { A = 1, B = 1 }
links = { A = { B = 30 } }
copies.sailings = { A = ["B"], B = ["A"] }
settings = { lanes = "on", late_tables = ["sailings"] }
"""


def book(connection, steps, pause):
    for step in steps:
        if isinstance(answer := attempt(connection, step), str):
            attempt(connection, "ROLLBACK")
            return answer
        time.sleep(pause * (random.random() < 0.4))


def client(own, other, pause, end, lost):
    connection = connect(sites[own])
    while time.monotonic() < end:
        rows = [f"WHERE port = '{own}' AND voyage = {it}" for it in random.sample(range(6), random.randint(2, 4))]
        steps = ["BEGIN", *[f"SELECT sum(free) FROM sailings WHERE port = '{other}'"] * random.randint(0, 1)]
        steps.append(f"SELECT free FROM sailings {rows[0]}")
        for row in rows:
            steps += [f"SELECT free FROM sailings {row} FOR UPDATE", f"UPDATE sailings SET free = free - 1 {row}"]
        for number in range(1, 9):
            began = time.monotonic()
            if book(connection, [*steps, "COMMIT"], pause) != "40001":
                break
            if number == 3 and not pause:
                lost.append(round(time.monotonic() - began, 2))
        time.sleep(random.random() / 5)


def cancel(own, end):
    connection = connect(sites[own])
    while time.monotonic() < end:
        attempt(connection, f"UPDATE sailings SET free = free + 1 WHERE port = '{own}' AND voyage = {random.randrange(6)}")
        time.sleep(0.03)


def lost_third_tries(pauses):
    end, lost = time.monotonic() + 20, []
    threads = [threading.Thread(target=client, args=(*ports, it, end, lost)) for ports in ("AB", "BA") for it in pauses]
    threads += [threading.Thread(target=cancel, args=(port, end)) for port in "AB"]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return lost


with cluster(TOML) as (_, sites):
    sql(connect(sites["A"]), "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage))")
    time.sleep(1.5)
    for name, site in sites.items():
        sql(connect(site), f"INSERT INTO sailings SELECT '{name}', g, 1000000 FROM generate_series(0, 5) g")
    time.sleep(1)
    control, seen = lost_third_tries([0] * 4), lost_third_tries([0] * 4 + [0.13] * 2)
verdict(bool(seen or control), f"prompt blocks lost third tries after {seen} s, and with no slow client after {control} s")
