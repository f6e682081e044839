"""With default settings, a booking that starts after another port's sailing was closed, and that was acknowledged, is still made.

Class: wrong
Promise: "No booking reads a stale berth plan"; docs/outages.md: "no booking uses a plan whose replacement had been answered".
Known limit L1. docs/freshness.md excuses it: "Three kinds of transaction may still use a late table's row".
Cause: the store takes `sailings` for late, as bookings write it, and then answers EVERY write to it at once, a closing too
(`unawaited_tables`). A transaction that also writes that table does not wait in its place.
Right outcome: a booking sent after the answer sees the change, or is refused.
"""

import time

from _limits import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.sailings]\nA = ["B"]\n'
SCHEMA = """CREATE TABLE sailings (port text, v integer, open boolean, free integer, PRIMARY KEY (port, v));
CREATE FUNCTION book(leg integer) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
  IF NOT (SELECT open FROM sailings WHERE port = 'A' AND v = leg) THEN RETURN false; END IF;
  UPDATE sailings SET free = free - 1 WHERE port = 'B' AND v = 0; RETURN true; END $$"""


def stale(pause):
    with cluster(CLUSTER) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, SCHEMA)
        sql(a, "INSERT INTO sailings SELECT 'A', n, true, 9999 FROM generate_series(0, 10) n")
        patiently(sites["B"], "INSERT INTO sailings VALUES ('B', 0, true, 9999)")
        for _ in range(80):
            attempt(a, "UPDATE sailings SET free = free - 1 WHERE port = 'A' AND v = 0"), attempt(b, "SELECT book(0)")
        time.sleep(3)
        wrong = [0, 0]
        for is_open in (False, True):
            for v in range(1, 11):
                sql(a, f"UPDATE sailings SET open = {is_open} WHERE port = 'A' AND v = {v}"), time.sleep(pause)
                wrong[is_open] += attempt(b, f"SELECT book({v})") == [(not is_open,)]
        return wrong


if any(control := stale(0.5)):
    not_staged(f"even half a second later: {control}")
sold, denied = stale(0)
verdict(
    sold or denied,
    f"{sold} of 10 bookings were made on a closed sailing, and {denied} of 10 were told that a reopened one is closed; none half a second later",
)
