"""A condition on a WITH that is used twice runs on rows that the WITH leaves out or merges: the query fails, or a count is wrong.

Class: wrong
Promise: A1 (PostgreSQL 15's rows, and its errors but for two kinds) and A84 (conditions go into a WITH "only where that changes no answer").
PostgreSQL 15 computes a WITH that is used twice whole, and gives the answers that MATERIALIZED gives here.
Cause: such a WITH is inlined at each use. `plan_subqueries` (crates/sql/src/compile/planner/push.rs) and `flatten` (flatten.rs) then hand it
conditions that fail, or that tell equal values apart. a33c0fc9 stops those only at EXCEPT, INTERSECT and views.
Right outcome: the same answers as with MATERIALIZED.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SETUP = """CREATE TABLE fees (id int PRIMARY KEY, amount numeric, ref text); CREATE TABLE numbered (id int PRIMARY KEY);
    INSERT INTO fees VALUES (1, 10.0, '17'), (2, 10.00, 'n/a'); INSERT INTO numbered SELECT n FROM generate_series(1, 999) n WHERE n <> 2"""
QUERIES = [
    """WITH s AS {} (SELECT amount, count(*) AS n FROM fees GROUP BY amount)
    SELECT n, (SELECT max(n) FROM s) FROM s WHERE amount::text = '10.0'""",
    """WITH s AS {} (SELECT id, ref FROM fees JOIN numbered USING (id))
    SELECT id, (SELECT count(*) FROM s) FROM s WHERE ref::integer > 5""",
]

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, SETUP)
    control, seen = ([attempt(a, query.format(word)) for query in QUERIES] for word in ("MATERIALIZED", ""))
if control != [[(2, 2)], [(1, 1)]]:
    not_staged(f"with MATERIALIZED: {control}")
verdict(seen != control, f"{seen}, where PostgreSQL gives {control}")
