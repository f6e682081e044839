"""Two aggregates give other text than in PostgreSQL, and a path into an empty array fails.

Class: wrong
Cause: journal/bugs/aggregates_and_empty_paths_differ.md.
Right outcome: the answers of PostgreSQL 15.
"""

from defaults import attempt, cluster, connect, verdict

CASES = {
    "max(x) FROM (VALUES ('a  '::bpchar), ('a')) v(x)": "a  ",
    "json_agg(x)::text FROM (VALUES ('{}'::int[]), (NULL)) v(x)": "[[], null]",
    "('[]'::jsonb #- '{a}')::text": "[]",
}
with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    wrong = {it: got for it, right in CASES.items() if (got := attempt(a, f"SELECT {it}")) != [(right,)]}
verdict(bool(wrong), f"these differ: {wrong}")
