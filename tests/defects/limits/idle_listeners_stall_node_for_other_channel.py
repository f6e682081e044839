"""With 3,000 idle listeners on a node, 50 notifications a second on a channel that none of them listens to make every other client's
read by key take hundreds of times as long there, and a login takes seconds. Nothing is held back or refused, and no listener is sent a byte.

Class: promise
Promise: docs/queues.md, "Nothing is queued for a listener, so a slow one holds nobody up". docs/overload.md, a site "holds back the kinds
of transaction that bring it the most". docs/sizing.md allows 16,384 connections for each GiB, with no limit on listeners.
Cause: `Herald::passes` (crates/front/src/herald.rs) knows no channels, so each notification wakes every listener. Each then runs a read of
its own on the client thread, with a look-up of its role, in `Session::pass_notifications_on` (crates/session/src/session/listening.rs).
Only a reader's sessions give way in `Connection::yield_now`. The door sees neither the listeners nor the notifier as the cause.
Right outcome: the reads are about as quick as in the control, where the same sessions do not listen.
"""

import os
import resource
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import cluster, connect, not_staged, sql, verdict

SESSIONS = 3000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
# A node of four cores, as docs/sizing.md advises.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


def seconds(action):
    began = time.monotonic()
    action()
    return time.monotonic() - began


def measure(site, login):
    """The median read and one login, in seconds, while another node notifies."""
    reader, stop = connect(site, **login), threading.Event()
    notifier = connect(site, host=site["nodes"][1]["host"], port=site["nodes"][1]["port"])

    def notify():
        while not stop.wait(0.02):
            sql(notifier, "NOTIFY nobody_listens")

    (thread := threading.Thread(target=notify)).start()
    time.sleep(1)
    reads = [seconds(lambda: sql(reader, "SELECT * FROM berths WHERE id = 1")) for _ in range(9) if not time.sleep(0.03)]
    logging_in = seconds(lambda: connect(site, **login).close())
    stop.set()
    thread.join()
    return statistics.median(reads), logging_in


with cluster("[sites]\nA = 3\n") as (_, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE berths (id int PRIMARY KEY); CREATE USER desk PASSWORD 'a secret' IN ROLE tidemark_writer")
    login = {"host": site["nodes"][0]["host"], "port": site["nodes"][0]["port"], "user": "desk", "password": "a secret"}
    with ThreadPoolExecutor(8) as pool:
        sessions = list(pool.map(lambda _: connect(site, **login), range(SESSIONS)))
        control = measure(site, login)
        list(pool.map(lambda k: sql(sessions[k], f"LISTEN desk_{k}"), range(SESSIONS)))
    seen = measure(site, login)
if control[0] > 0.02:
    not_staged(f"the control's reads took {control[0]:.3f} s")
verdict(
    seen[0] > 0.1,
    f"a read took {seen[0]:.4f} s and a login {seen[1]:.2f} s; with no listeners, {control[0]:.4f} s and {control[1]:.2f} s",
)
