"""A connection that listens, and also sends queries, soon waits for ever for an answer, if other clients queue for a row and notify.

There is no fault. The node has read the query and never runs it: it shows the session as idle, so no timeout ends the wait.

Class: promise
Promise: docs/queues.md, a listener hears notifications "between its own transactions". Every query is answered.
Cause: `Connection::receive` (crates/front/src/connection.rs) reads the query into its buffer, and then awaits `precedence::give_way`. If a
notification comes meanwhile, `receive_or_hear` drops that future and says that nothing came. `listen_at_rest`
(crates/session/src/session/listening.rs) then waits for more bytes, and does not look at the buffer.
Right outcome: every listener is answered, as in the control, where the writers notify without queueing for a row.
"""

import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

LISTENERS = 8


def write(statements, end):
    connection = connect(site)
    while time.monotonic() < end:
        for statement in statements:
            attempt(connection, statement)


def listen(end):
    connection = connect(site)
    sql(connection, "LISTEN sold")
    while time.monotonic() < end:
        attempt(connection, "SELECT 1")
        time.sleep(0.002)


def count_hung(*statements):
    end = time.monotonic() + 8
    writers = [threading.Thread(target=write, args=(statements, end), daemon=True) for _ in range(6)]
    listeners = [threading.Thread(target=listen, args=(end,), daemon=True) for _ in range(LISTENERS)]
    for thread in writers + listeners:
        thread.start()
    for thread in writers + listeners:
        thread.join(max(0, end + 15 - time.monotonic()))
    return sum(thread.is_alive() for thread in listeners)


with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE sailings (id int PRIMARY KEY, sold int); INSERT INTO sailings VALUES (1, 0)")
    if control := count_hung("NOTIFY sold"):
        not_staged(f"{control} listeners hung in the control")
    lock = "BEGIN; SELECT sold FROM sailings WHERE id = 1 FOR UPDATE"
    hung = count_hung(lock, "UPDATE sailings SET sold = sold + 1", "NOTIFY sold; COMMIT")
    states = sql(connect(site), "SELECT DISTINCT state FROM pg_stat_activity WHERE query = 'SELECT 1'")
    verdict(hung > 0, f"{hung} of {LISTENERS} listeners had no answer to SELECT 1 after 15 s, and the node calls them {states}")
