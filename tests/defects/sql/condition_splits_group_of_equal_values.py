"""A condition gets under GROUP BY and tells equal keys apart, so a group's count and sum cover only some of its rows.

10.0 and 10.00 are one group, and so are a month and 30 days. A WITH that is read twice has two different counts for one group in one statement, and a join
gets a part of a group. PostgreSQL hands down neither of these conditions. (It does hand down a plain WHERE on a subquery, so that is not counted here.)

Class: wrong
Promise: A1; A84, docs/plans.md: subqueries "are given its conditions and its join keys, where that changes no answer: under `GROUP BY`, `DISTINCT`".
Cause: crates/sql/src/compile/planner/push.rs:32, `matches_rows` keeps such terms only out of EXCEPT and INTERSECT. `add_term` moves them below GROUP BY
whatever the key's type. `are_equals_the_same` in semi_join.rs is the missing test.
Right outcome: PostgreSQL's rows, which OFFSET 0, the control, gives.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE invoices (id integer PRIMARY KEY, credit interval, rate numeric, amount integer);
CREATE TABLE runs (id integer PRIMARY KEY, due timestamp, printed text);
INSERT INTO invoices VALUES (1, '30 days', 10.0, 100), (2, '1 month', 10.00, 200);
INSERT INTO runs VALUES (1, '2030-01-31', '10.0');
"""
CASES = {
    "a WITH read twice": (
        """WITH q AS (SELECT credit, sum(amount) AS total FROM invoices GROUP BY credit FENCE)
        SELECT total, (SELECT min(total) FROM q) FROM q WHERE date '2030-01-01' + credit < '2030-02-01'""",
        [(300, 300)],
    ),
    "a join by interval": (
        """SELECT total FROM (SELECT credit, sum(amount) AS total FROM invoices GROUP BY credit FENCE) q
        JOIN runs r ON r.due = date '2030-01-01' + credit WHERE r.id = 1""",
        [(300,)],
    ),
    "a join by numeric": (
        """SELECT total FROM (SELECT rate, sum(amount) AS total FROM invoices GROUP BY rate FENCE) q
        JOIN runs r ON r.printed = rate::text WHERE r.id = 1""",
        [(300,)],
    ),
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, wrong = connect(sites["A"]), []
    sql(a, SCHEMA)
    for name, (text, expected) in CASES.items():
        control, got = (attempt(a, text.replace("FENCE", fence)) for fence in ("OFFSET 0", ""))
        if control != expected:
            not_staged(f"{name}, with OFFSET 0: {control}")
        if got != expected:
            wrong.append(f"{name}: {got}, not {expected}")
verdict(bool(wrong), "; ".join(wrong) or "all as in PostgreSQL")
