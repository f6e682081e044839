"""A LEFT JOIN fails on a cast of a row that its first condition matches with nothing. The earlier programs and PostgreSQL 15 answer.

Class: refusal (a regression of 9316fcbc)
Promise: P92.
Cause: crates/sql/src/compile/planner/input.rs, `divide`: any earlier condition on the outer row becomes the guard of a key, even one that can itself fail.
It is then computed for every outer row, where it used to be tested only on those that the keys match.
Right outcome: the control's answer, which has the last two conditions the other way round. Give a PostgreSQL DSN as the argument to see its answer.
"""

import sys

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERY = "SELECT a.id, r.fee FROM attrs a LEFT JOIN rules r ON r.kind = a.kind AND {} AND {} ORDER BY 1"
TERMS = "a.value::int > 10", "r.day = a.day + 1"


def judge(site):
    a = connect(site)
    sql(
        a,
        "CREATE TABLE attrs (id int PRIMARY KEY, kind text, value text, day int); CREATE TABLE rules (id int PRIMARY KEY, kind text, day int, fee int)",
    )
    sql(
        a,
        "INSERT INTO attrs VALUES (1, 'weight', '20', 1), (2, 'colour', 'red', 1); INSERT INTO rules VALUES (1, 'weight', 2, 9)",
    )
    if (control := attempt(a, QUERY.format(*TERMS[::-1]))) != [(1, 9), (2, None)]:
        not_staged(f"the control gave {control}")
    verdict((answer := attempt(a, QUERY.format(*TERMS))) != control, f"the answer is {answer}")


if sys.argv[1:]:
    judge({"dsn": sys.argv[1]})
with cluster("[sites]\nA = 1\n") as (_, sites):
    judge(sites["A"])
