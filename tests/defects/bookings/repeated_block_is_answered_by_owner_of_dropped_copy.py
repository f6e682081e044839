"""A block that has committed at its own port, and is repeated there after a copy has been dropped, never hears that its id is used.

It is shown a partner's "sold out", and then gets `55T03`.

Class: wrong
Promise: docs/request-ids.md: "A repeat within 24 hours, at any node of that site, gets the first answer", and the first statements of a
block get "`55T05` at its first query: the id is used". Nothing takes effect twice, but its client takes the booking for refused.
Cause: crates/session/src/transaction/route.rs, `run_or_route`, follows `StoppedUnlessRepeat` to the owner like any other stop. That site
answers by its own ids, and the client's site is asked only at a COMMIT, which the block does not reach.
Right outcome: `55T05` at the first query.
In the control the partner accepts no writes, so the query is not sent there.
"""

import time
from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 20 }}\n[accepts_writes]\nB = {senders}\n[copies.sailings]\nB = {holders}\n"
SCHEMA = """CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))"""
BLOCK = ["SELECT free FROM sailings WHERE port = 'B' AND voyage = 7", "INSERT INTO bookings VALUES ('A', 1)", "COMMIT"]


def book(site):
    connection = connect(site)
    sql(connection, "BEGIN; SET LOCAL tidemark.request_id = 'booking 1'")
    return [attempt(connection, text) for text in BLOCK]


def repeat(senders):
    with cluster(TOML.format(senders=senders, holders=["A"])) as (folder, sites):
        partner, file = connect(sites["B"]), Path(folder, "next.toml")
        sql(partner, SCHEMA)
        sql(partner, "INSERT INTO sailings VALUES ('B', 7, 1)")
        time.sleep(1)
        if (first := book(sites["A"])) != [[(1,)], 1, -1]:
            not_staged(f"the first try got {first}")
        sql(partner, "UPDATE sailings SET free = 0 WHERE port = 'B'")
        file.write_text(TOML.format(senders=senders, holders=[]))
        tidemark(folder, "apply", file).check_returncode()
        return book(sites["A"])[:2]


if (control := repeat([]))[0] != "55T05":
    not_staged(f"the control got {control}")
told = repeat(["A"])
verdict(told[0] != "55T05", f"the booking has committed, and its repeat got {told}")
