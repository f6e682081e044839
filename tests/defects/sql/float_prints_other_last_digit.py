"""A few floats print with other last digits than in PostgreSQL.

Class: wrong
Cause: journal/bugs/float_prints_other_last_digit.md.
Right outcome: the answers of PostgreSQL 15.
"""

from defaults import attempt, cluster, connect, verdict

CASES = {
    "131072.25::real::text": "131072.25",
    "131072.125::real::text": "131072.12",
    "50331648::real::text": "5.0331648e+07",
    "1e23::float8::text": "9.999999999999999e+22",
    "(1e15::float8 + 0.25)::text": "1.0000000000000002e+15",
}
with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    wrong = {it: got for it, right in CASES.items() if (got := attempt(a, f"SELECT {it}")) != [(right,)]}
verdict(bool(wrong), f"these differ: {wrong}")
