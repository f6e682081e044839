"""A plain read, with no freshness setting and no timeout, gets 55T02 if its node is paused for 2.5 s while it waits a moment for a copy.

Class: promise
Promise: P32, C17 and C81: reads go on, and by default their age has no limit. The error also names a lag from before the pause, of some ms.
Cause (by reading): `await_view` (crates/session/src/runner.rs) gives the last refusal once 2 s have passed, with no further try. So a pause
between an attempt and that test refuses a read that would now be answered. It is a race, hence the many readers.
Right outcome: every read is answered, from an older prefix and with a WARNING if need be, as it is when the other port is paused.
"""

import threading
import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.sailings]\nA = ["B"]\nB = ["A"]
[settings]\nlate_tables = ["sailings"]\n"""


def refusals(paused):
    """Readers at A look at their own sailing and then at B's, while both sell and one is paused."""
    errors, stop = [], threading.Event()

    def sell(port, connection):
        while not stop.wait(0.005):
            attempt(connection, f"UPDATE sailings SET free = free - 1 WHERE port = '{port}'")

    def read(connection):
        while not stop.wait(0.002):
            try:
                [sql(connection, f"SELECT free FROM sailings WHERE port = '{port}'") for port in "AB"]
            except psycopg2.Error as error:
                errors.append(f"{error.pgcode} {str(error).splitlines()[0]}")

    threads = [threading.Thread(target=sell, args=(port, connect(sites[port]))) for port in "AB"]
    threads += [threading.Thread(target=read, args=[connect(sites["A"])]) for _ in range(200)]
    [thread.start() for thread in threads]
    for _ in range(8):
        time.sleep(1.5), tidemark(folder, "fault", "pause", paused, check=True)
        time.sleep(2.5), tidemark(folder, "fault", "resume", paused, check=True)
    time.sleep(1), stop.set(), [thread.join() for thread in threads]
    return errors


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage))")
    for port in "AB":
        sql(connect(sites[port]), f"INSERT INTO sailings VALUES ('{port}', 1, 1000000)")
    if control := refusals("B"):
        not_staged(f"with the other port paused: {control[0]}")
    seen = refusals("A")
verdict(bool(seen), f"{len(seen)} plain reads were refused in eight pauses of their node: {seen[:1]}")
