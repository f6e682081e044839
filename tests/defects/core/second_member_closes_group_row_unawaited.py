"""With no fault, a port sells on a group's sailing after another member's closing of it was answered, if a third member had just closed it too.

Class: wrong
Promise: P26, B8, C64. docs/freshness.md: a closing waits for the holders, and "So does the next write to that row, while they lack the change."
Cause: `Contacts::note_write` (crates/core/src/leader/contacts/watches.rs) knows only its own site's recent changes of a summary. The second
closing changes no summary, so it is answered at once, while the first is still on its way. The holder has both members' assurances.
Right outcome: a booking that begins after either closing was answered sells nothing.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 150 }\nB = { C = 150 }\n[groups]\nG = ["A", "B"]
[copies.sailings]\nG = ["C"]\n[copies.plans]\nA = ["B"]\n[copies.bookings]\n"""
SCHEMA = """CREATE TABLE sailings (port text, v int, free int, note text, PRIMARY KEY (port, v));
CREATE TABLE plans (port text, v int, PRIMARY KEY (port, v));
CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id));
CREATE FUNCTION sell(p text, n int) RETURNS void LANGUAGE sql AS
  $$ UPDATE sailings SET free = free - 1 WHERE port = 'G' AND v = n AND EXISTS (SELECT 1 FROM plans WHERE port = p AND v = 1) $$"""
BOOK = """UPDATE sailings SET free = free - 1, note = '{}' WHERE port = 'C' AND v = 0
  AND EXISTS (SELECT 1 FROM sailings WHERE port = 'G' AND v = {} AND free > 0)"""
CLOSE = "UPDATE sailings SET free = 0, note = 'closed by {}' WHERE port = 'G' AND v = {}"
ids, voyages, answered, TRIES = itertools.count(1), itertools.count(1), [], 6


def is_sold_after_closing(is_second):
    v = next(voyages)
    for _ in range(6):
        attempt(b, "SELECT sell('A', 0)"), attempt(a, "SELECT sell('A', 0)"), attempt(c, BOOK.format(next(ids), 0))
    first = threading.Thread(target=attempt, args=[a, CLOSE.format("A", v if is_second else -1)])
    first.start(), time.sleep(0.03)
    closed = attempt(b, CLOSE.format("B", v))
    sold = attempt(c, BOOK.format(next(ids), v))
    first.join()
    answered.append(is_second and closed == 1 and sold in (0, 1))
    return closed == 1 and sold == 1


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b, c = (connect(sites[it]) for it in "ABC")
    sql(a, SCHEMA)
    sql(a, "INSERT INTO plans VALUES ('A', 1); INSERT INTO sailings SELECT 'G', v, 100000 FROM generate_series(0, 99) v")
    sql(c, "INSERT INTO sailings VALUES ('C', 0, 100000)")
    for _ in range(12):
        attempt(c, BOOK.format(next(ids), 0)), time.sleep(0.2)
    alone = sum(is_sold_after_closing(False) for _ in range(TRIES))
    second = sum(is_sold_after_closing(True) for _ in range(TRIES))
if not any(answered):
    not_staged("each second closing or its booking was refused")
verdict(
    bool(second or alone),
    f"{second} of {TRIES} sailings were sold at C after B's closing was answered; {alone} if A had not just closed it too",
)
