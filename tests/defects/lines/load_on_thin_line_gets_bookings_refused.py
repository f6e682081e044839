"""While a thin line carries a load that does not compress, its port cannot book against another table of the loading port.

Class: slow
Promise: docs/lines.md admits it: "A bulk load delays the marks behind it."
Cause: a writer has one stream, and a mark follows every update that it covers (crates/core/src/leader/streams/sender/).
Right outcome: the bookings commit, as they do beside that load over a sound line. The script crashes unless the rest holds:
bookings of the port's own rows go on, a refused one has no effect, and the others work again once the load has arrived.
"""

import base64
import os
import time

from _limits import must, patiently
from defaults import attempt, cluster, connect, failed, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.sailings]\nA = ["B"]\n[copies.scans]\nA = ["B"]\n'
OWN = "UPDATE sailings SET free = free - 1 WHERE port = 'B'"
BOOK = OWN + " AND EXISTS (SELECT 1 FROM sailings WHERE port = 'A' AND free > 0)"
ROWS = 60


def book_beside_load(name):
    """What the bookings gave until B had the load, and those of its own rows."""
    bodies = (base64.b64encode(os.urandom(30_000)).decode() for _ in range(ROWS))
    sql(a, "INSERT INTO scans VALUES " + ", ".join(f"('A', '{name}', {k}, '{body}')" for k, body in enumerate(bodies)))
    answers, own, deadline = [], [], time.monotonic() + 60
    while not answers or attempt(b, f"SELECT count(*) FROM scans WHERE port = 'A' AND name = '{name}'") != [(ROWS,)]:
        time.monotonic() < deadline or failed("the load never arrived")
        answers.append(attempt(b, BOOK)), own.append(attempt(b, OWN)), time.sleep(0.1)
    return answers, own


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b, owned = connect(sites["A"]), connect(sites["B"]), "WITH (tidemark.owner_column = port)"
    patiently(sites["A"], f"CREATE TABLE sailings (port text PRIMARY KEY, free integer) {owned}")
    patiently(sites["A"], f"CREATE TABLE scans (port text, name text, k int, body text, PRIMARY KEY (port, name, k)) {owned}")
    for port in "AB":
        patiently(sites[port], f"INSERT INTO sailings VALUES ('{port}', 9999)")
    patiently(sites["B"], BOOK)
    control, own_first = book_beside_load("first")
    must(folder, "fault", "thin", "B", "2000")
    seen, own = book_beside_load("second")
    patiently(sites["B"], BOOK)
    free = sql(b, "SELECT free FROM sailings WHERE port = 'B'")[0][0]
if set(own + own_first) != {1} or free != 9997 - (control + seen + own + own_first).count(1):
    failed(f"bookings of own rows gave {set(own + own_first)}, and {free} slots are free")
set(control) == {1} or not_staged(f"the control gave {set(control)}")
verdict(set(seen) != {1}, f"{len(seen) - seen.count(1)} of {len(seen)} bookings were refused: {set(seen) - {1}}")
