"""With no fault, a berth is booked after its closing was answered, while a CREATE FUNCTION makes the store take its table for a late one.

Class: wrong
Promise: P26, "A transaction that writes sees every write that any site had answered before it began". The booking consults the table and writes
another, so it is none of the three exceptions of docs/freshness.md: "a wrong guess by the store slows a few bookings, and gives them no old plan".
Cause: crates/core/src/leader/time/chooser/lateness.rs, `Lateness::review`, says that holders need no telling if the verdict comes from the catalog.
So `Contacts::counts_on` (crates/core/src/leader/contacts/assurances.rs) stops the wait as soon as the writer has the function. But the holder goes
only by the list in its last assurance (`Currency::blocker` in crates/core/src/leader/commit/currency.rs), which still promises that wait until
the next ping has crossed the link. The function is never called: it only writes the plans and reads another table that has copies.
Right outcome: no booking that begins after its berth's closing was answered inserts a row.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TABLES = ["berths", "quays", "docks"]
CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 150 }\n" + "".join(
    f'[copies.{table}]\nA = ["B"]\n' for table in [*TABLES, "tides"]
)
REPLAN = "CREATE FUNCTION replan_{0}(p text, n integer) RETURNS void LANGUAGE sql AS $$ UPDATE {0} SET open = {1} WHERE port = p AND v = n $$"
ROWS, ids = 3000, itertools.count(1)


def stale_bookings(table, migration):
    """Planners close berths, and each then tries to book its own at the holder, while the migration runs."""
    numbers, stale, stop = iter(range(1, ROWS)), [], threading.Event()

    def book(b, v):
        return attempt(b, f"INSERT INTO bookings SELECT 'B', {next(ids)} FROM {table} WHERE port = 'A' AND v = {v} AND open")

    def plan(a, b):
        while not stop.is_set() and (v := next(numbers, None)):
            book(b, 0), time.sleep(v * 37 % 300 / 1000)
            if attempt(a, f"UPDATE {table} SET open = false WHERE port = 'A' AND v = {v}") == 1 and book(b, v) == 1:
                stale.append(v)

    threads = [threading.Thread(target=plan, args=pair) for pair in planners]
    [thread.start() for thread in threads], time.sleep(2)
    made = attempt(admin, migration)
    time.sleep(1), stop.set(), [thread.join() for thread in threads]
    if made != -1:
        not_staged(f"CREATE FUNCTION got {made}")
    return len(stale)


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    admin = connect(sites["A"])
    sql(
        admin,
        "CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id)); CREATE TABLE tides (port text, v integer, depth integer, PRIMARY KEY (port, v))",
    )
    for table in TABLES:
        sql(admin, f"CREATE TABLE {table} (port text, v integer, open boolean, PRIMARY KEY (port, v))")
        sql(admin, f"INSERT INTO {table} SELECT 'A', n, true FROM generate_series(0, {ROWS}) n")
    planners = [(connect(sites["A"]), connect(sites["B"])) for _ in range(30)]
    if control := stale_bookings("berths", REPLAN.format("berths", "false").replace("replan_", "close_")):
        not_staged(f"{control} closed berths were booked beside a function that reads no other table")
    stale = [
        stale_bookings(table, REPLAN.format(table, "(SELECT depth > 12 FROM tides WHERE port = p AND v = n)")) for table in TABLES
    ]
verdict(
    any(stale),
    f"{stale} closed berths were booked beside three CREATE FUNCTIONs; none beside a function that reads no other table",
)
