"""LIKE on the result of EXCEPT still brings back a row that EXCEPT removes, if the columns are char(n) of two widths.

Class: wrong
Promise: A1, A84. docs/plans.md: "`EXCEPT` and `INTERSECT` let in only comparisons."
Cause: crates/sql/src/compile/planner/push.rs:50 asks `is_discreet`, which tells whether a term can fail, and not whether it tells equal values apart.
barrier.rs:35 passes LIKE, which sees the padding of char(n).
Right outcome: no row, as in PostgreSQL and with OFFSET 0, the control.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE booked (id integer PRIMARY KEY, box char(11)); CREATE TABLE loaded (id integer PRIMARY KEY, box char(12));
INSERT INTO booked VALUES (1, 'MSKU1234567'); INSERT INTO loaded VALUES (1, 'MSKU1234567')"""
QUERY = "SELECT box FROM (SELECT box FROM booked EXCEPT SELECT box FROM loaded {}) q WHERE box LIKE '%567'"

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, SCHEMA)
    control, found = (attempt(a, QUERY.format(fence)) for fence in ("OFFSET 0", ""))
if control != []:
    not_staged(f"with OFFSET 0: {control}")
verdict(found != [], f"the booked boxes that are not loaded: {found}")
