"""A condition on the result of EXCEPT brings back rows that EXCEPT removes, or fails on them.

The condition is handed to both branches. If it drops a row from the right one only, as when 10 and 10.00 are told apart by their
text, the left one's row is no longer removed. So adding a WHERE adds a row. And a cast or a division fails on the very values that
the EXCEPT is there to take out. PostgreSQL hands no condition to EXCEPT. With OFFSET 0, which keeps conditions out, all are right.

Class: wrong
Promise: docs/plans.md: subqueries "are given its conditions and its join keys, where that changes no answer: under `GROUP BY`,
`DISTINCT` and `UNION`". docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: crates/sql/src/compile/planner/push.rs, `plan_subqueries`: it gives a term to the branches of every `Source::Combination`,
whatever its operator.
Right outcome: PostgreSQL's rows. Under EXCEPT, hand down only plain comparisons, which cannot fail or tell equal values apart.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE billed (id integer PRIMARY KEY, amount numeric(8,2), berth text, teu integer);
CREATE TABLE paid (id integer PRIMARY KEY, amount integer);
INSERT INTO billed VALUES (1, 10, '4', 2), (2, 20, '12', 0), (3, 30.5, 'TBA', 50);
INSERT INTO paid VALUES (1, 10);
"""
# The subquery, the condition on it, and PostgreSQL's answer.
CASES = {
    "unpaid round amounts": ("SELECT amount FROM billed EXCEPT SELECT amount FROM paid", "v::text LIKE '%.00'", [("20.00",)]),
    "numbered berths": ("SELECT berth FROM billed EXCEPT SELECT 'TBA'", "v::integer > 5", [("12",)]),
    "sizes but zero": ("SELECT teu FROM billed EXCEPT SELECT 0", "100 / v > 5", [("2",)]),
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, SCHEMA)
    wrong = []
    for name, (inner, condition, expected) in CASES.items():
        control, got = (
            attempt(a, f"SELECT v::text FROM ({inner} {fence}) q (v) WHERE {condition} ORDER BY 1") for fence in ("OFFSET 0", "")
        )
        if control != expected:
            not_staged(f"{name}, with OFFSET 0: {control}")
        if got != expected:
            wrong.append(f"{name}: {got}, not {expected}")
verdict(bool(wrong), "; ".join(wrong) or "all as in PostgreSQL")
