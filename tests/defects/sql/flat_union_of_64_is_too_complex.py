"""A flat UNION ALL of about 64 SELECTs gets 54001. PostgreSQL 15 runs 1,000. Django's own suite has 101 (test_multi_page_text_explain).

Severity: other (a right statement is refused).
Promise: docs/limits.md: "256 levels of brackets or operators, of which a subquery counts as 4". This has no bracket or subquery, and 99 operators.
Cause (not traced to a line): the compiler recurses down the left side of the chain, and charges each UNION as a nested query.
Control: 40 SELECTs.
"""

from defaults import attempt, cluster, connect, not_staged, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    few, many = (attempt(a, " UNION ALL ".join(f"SELECT {i}" for i in range(n))) for n in (40, 100))
len(few) == 40 or not_staged("the control failed")
verdict(isinstance(many, str), f"100 SELECTs gave {str(many):.20}")
