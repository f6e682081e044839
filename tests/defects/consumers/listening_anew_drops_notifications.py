"""A listener that renews its channels with `UNLISTEN *; LISTEN ...` in one transaction misses notifications, with no error,
though it never stopped listening.

Class: promise
Promise: docs/queues.md: "Every listener at the site hears them", and "A listener that may have missed one loses its connection
(57P01)". Both statements take effect at the one commit, so the session listens to the channel before it and after it.
PostgreSQL 15 misses none.
Cause: crates/session/src/session/listening.rs, `Listening::end_transaction`, applies the changes one by one. The UNLISTEN
forgets the channel's number, and the LISTEN then moves it, and `heard`, up to the site's present, past all that the session
has yet to pass on.
Right outcome: every notification, or `57P01`.
The control sends the LISTEN alone.
"""

import threading
import time

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]

    def run(channel, renewal):
        listener, sender, count = connect(site), connect(site), 300
        sql(listener, f"LISTEN {channel}")
        sending = threading.Thread(target=lambda: [sql(sender, f"NOTIFY {channel}, '{number}'") for number in range(1, count)])
        try:
            sql(listener, "BEGIN")
            sql(sender, f"NOTIFY {channel}, '0'")
            sql(listener, f"{renewal}; COMMIT")
            # The same with no block, beside a steady sender.
            sending.start()
            while sending.is_alive():
                sql(listener, renewal)
                time.sleep(0.01)
            sql(sender, f"NOTIFY {channel}, 'end'")
            deadline = time.monotonic() + 10
            while time.monotonic() < deadline and not any(it.payload == "end" for it in listener.notifies):
                time.sleep(0.02)
                listener.poll()
        except psycopg2.Error:
            return None
        return sorted(set(range(count)) - {int(it.payload) for it in listener.notifies if it.payload != "end"})

    if (control := run("control", "LISTEN control")) != []:
        not_staged(f"the control missed {control}")
    missed = run("jobs", "UNLISTEN *; LISTEN jobs")
verdict(
    bool(missed),
    "the listener lost its connection"
    if missed is None
    else f"the listener missed {len(missed)} of 300 with no error: {missed[:10]}",
)
