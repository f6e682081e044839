"""A transaction that only reads a home table's local copy and notifies commits at that table's home, so no listener at its own
port hears it, and nobody gets an error.

Class: promise
Promise: docs/queues.md: "Every listener at the site hears them"; only "for a forwarded write" is that the owner's site. This
writes no row of any port. It "commits at the leader like a write", and by docs/tables.md "a transaction that reads a report
copy and also writes gets 55T03", as it does here if A accepts no writes from B.
Cause: crates/session/src/transaction/route.rs, `follow`, takes the leader's `Stop::NotHeld` for the report copy as a guess
that the transaction will write at the owner. There it commits, since `publish` (sql/src/notifications.rs) writes to whichever
site runs it, and so never disproves the guess.
Right outcome: B's listener hears it, or the transaction is refused.
The control reads no table.
"""

import contextlib
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[accepts_writes]\nA = ['B']\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE rates (id integer PRIMARY KEY, cents integer); INSERT INTO rates VALUES (1, 100)")
    listeners = {name: connect(site) for name, site in sites.items()}
    for listener in listeners.values():
        sql(listener, "LISTEN quotes")

    def run(query):
        with contextlib.closing(connect(sites["B"])) as b:
            answers = [attempt(b, text) for text in ("BEGIN", query, "NOTIFY quotes", "COMMIT")]
        time.sleep(2)
        for listener in listeners.values():
            listener.notifies.clear()
            listener.poll()
        return [it for it in answers if isinstance(it, str)], [name for name, listener in listeners.items() if listener.notifies]

    if (control := run("SELECT 100")) != ([], ["B"]):
        not_staged(f"the control gave {control}")
    errors, heard_at = run("SELECT cents FROM rates")
verdict(heard_at != ([] if errors else ["B"]), f"a NOTIFY at B, with errors {errors}, was heard at {heard_at}")
