"""A port answers a repeat from the record at another owner, and afterwards lets a write of its own commit under the same id.

Class: wrong
Cause: the first attempt had left a record at the owner alone, and the repeat left no trace at the port: it logged none, or went on without.
Right outcome: 55T06 for each id whose request has been answered.
"""

import threading

from _limits import becomes, must, patiently
from defaults import attempt, cluster, connect, connect_node, not_staged, sql, status, verdict

CLUSTER = """
sites = { A = 1, B = 3, C = 1 }
links = { A = { B = 300, C = 40 }, B = { C = 40 } }
copies.seats = { A = ["B", "C"] }
accepts_writes = { A = ["B"], C = ["B"] }
"""
SOLD_OUT = "INSERT INTO seats SELECT 'B', k, 0 FROM seats WHERE port = 'A' AND k = 1 AND free > 0"
seen = {}


def under(id, text):
    return f"SET tidemark.request_id = '{id}'; {text}"


def repeat(id, text, first, before=lambda: None, after=lambda: None):
    """A first attempt at A leaves just what one at B does that is cut short: a record at A alone."""
    attempt(at_a, under(id, text)) == first or not_staged(f"no first attempt of {id}")
    before()
    answer = attempt(at_b, under(id, text))
    after()
    other = patiently(sites["B"], under(id, f"INSERT INTO seats VALUES ('B', {len(seen) + 100}, 0)"), 60)
    seen[id] = ("answered" if answer in (first, "55T05") else answer, other)


with cluster(CLUSTER) as (folder, sites):
    leading = status(folder, "B")["leader"]
    others = [it["name"] for it in sites["B"]["nodes"] if it["name"] != leading]
    at_a = connect(sites["A"])
    at_b = connect_node(sites["B"], next(it for it in sites["B"]["nodes"] if it["name"] == others[0]))
    sql(at_a, "CREATE TABLE seats (port text, k int, free int CHECK (free >= 0), PRIMARY KEY (port, k))")
    sql(at_a, "INSERT INTO seats VALUES ('A', 1, 0), ('A', 2, 1), ('A', 3, 1)")
    becomes(lambda: attempt(at_b, "SELECT count(*) FROM seats WHERE port = 'A'") == [(3,)], 30) or not_staged("no copy")
    repeat("plain", SOLD_OUT, 0)

    def last_seat(k):
        return f"UPDATE seats SET free = free - 1 WHERE port = 'A' AND k = {k} AND free > 0"

    def await_copies():
        for site in "BC":
            patiently(sites[site], "SET tidemark.max_lag = 0; SELECT count(*) FROM seats WHERE port = 'A'")

    repeat("seen in a copy", last_seat(2), 1, before=await_copies)
    for id, text, first in [("referred to another", SOLD_OUT, 0), ("referred, and seen", last_seat(3), 1)]:
        attempt(
            at_b,
            under(
                id, "INSERT INTO seats VALUES ('C', 1, 1 / (SELECT count(*)::int - count(*)::int FROM seats WHERE port = 'C'))"
            ),
        )
        repeat(id, text, first, before=await_copies)

    # The port loses its majority while the owner's answer is on its way.
    lose = threading.Timer(0.1, must, [folder, "fault", "kill", others[1], leading])
    repeat("not logged", SOLD_OUT, 0, lose.start, lambda: (lose.join(), must(folder, "fault", "start", others[1], leading)))

is_free = [id for id, (answer, other) in seen.items() if answer == "answered" and other != "55T06"]
is_refused = [id for id, (answer, _) in seen.items() if answer != "answered" and id != "not logged"]
verdict(bool(is_free or is_refused), f"the repeat, and then another request under its id: {seen}")
