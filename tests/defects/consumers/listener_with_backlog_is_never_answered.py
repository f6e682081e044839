"""A listener that has fallen some 20 MB behind, and then sends a query, gets all its notifications but never an answer.

There is no fault. The node has read the query and never runs it: it shows the session as idle, so no timeout ends the wait.

Class: promise
Promise: docs/queues.md, a slow listener "may fall as far behind as the change feed is kept". Every query is answered.
Cause: `listen_at_rest` (crates/session/src/session/listening.rs) waits for more bytes after `pass_notifications_on`, and ignores the
buffer. But while a read of the feed waits, `Socket::closed` (crates/front/src/protocol/socket.rs) takes the query into that.
Right outcome: the query is answered, as in the control, where the listener first reads the same backlog.
"""

import select
import threading

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def is_answered(channel, reads_first):
    listener = connect(sites["A"])
    sql(listener, f"LISTEN {channel}")
    for _ in range(40):
        sql(writer, f"SELECT count(pg_notify('{channel}', g || repeat('x', 7000))) FROM generate_series(1, 100) g")
    while reads_first and len(listener.notifies) < 4000 and select.select([listener], [], [], 20)[0]:
        listener.poll()
    asking = threading.Thread(target=attempt, args=(listener, "SELECT 1"), daemon=True)
    asking.start()
    asking.join(20)
    return not asking.is_alive()


with cluster("[sites]\nA = 1\n") as (folder, sites):
    writer = connect(sites["A"])
    if not is_answered("control", True):
        not_staged("the control had no answer")
    answered = is_answered("sold", False)
    shown = sql(writer, "SELECT state, query FROM pg_stat_activity WHERE query = 'LISTEN sold'")
    verdict(not answered, f"SELECT 1 was {'' if answered else 'not '}answered in 20 s, and the node shows {shown}")
