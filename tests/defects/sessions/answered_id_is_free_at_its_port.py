"""A port answers a repeat from the record at another owner, and afterwards lets a write of its own commit under the same id.

Class: wrong
Cause: the first attempt had ended between the owner's record and the port's own, and the repeat left no trace at the port.
Right outcome: 55T06 for each id whose request has been answered.
"""

from _limits import becomes
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """
sites = { A = 1, B = 1 }
links = { A = { B = 40 } }
copies.seats = { A = ["B"] }
accepts_writes = { A = ["B"] }
"""
SOLD_OUT = "INSERT INTO seats SELECT 'B', k, 0 FROM seats WHERE port = 'A' AND free > 0"

with cluster(CLUSTER) as (_, sites):
    at_a, at_b = connect(sites["A"]), connect(sites["B"])
    sql(at_a, "CREATE TABLE seats (port text, k int, free int, PRIMARY KEY (port, k)); INSERT INTO seats VALUES ('A', 1, 0)")
    becomes(lambda: attempt(at_b, "SELECT k FROM seats WHERE port = 'A'") == [(1,)], 30) or not_staged("no copy")
    # A first attempt at A leaves just what one at B does that is cut short: a record at A alone.
    request = f"SET tidemark.request_id = 'r'; {SOLD_OUT}"
    answers = [attempt(at_a, request), attempt(at_b, request)]
    answers == [0, 0] or not_staged(f"the request gets {answers}")
    outcome = attempt(at_b, "SET tidemark.request_id = 'r'; INSERT INTO seats VALUES ('B', 2, 0)")
verdict(outcome != "55T06", f"another request under the id gets {outcome}")
