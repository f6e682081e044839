#!/usr/bin/python3
"""A query with an IN list of several types gives other rows and values at a copy than at their owner.

`separate_tests` (crates/sql/src/compile/operator.rs) tests one reference to a column several times. The summary then takes the column
for one that is only compared with constants, and the copy hands out its values clamped. Promise P92.
"""
from common import cluster, connect, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies.t]\nA = ["B"]\n'
CASES = [
    ("SELECT id FROM t WHERE free IN (3, rate) ORDER BY id", [(2,)]),
    ("SELECT free FROM t WHERE free NOT IN (1, 2, rate) ORDER BY id", [(500,)]),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, at_b = connect(sites["A"]), connect(sites["B"])
    sql(at_a, "CREATE TABLE t (port text, id int, free int, rate numeric, PRIMARY KEY (port, id))")
    sql(at_a, "INSERT INTO t VALUES ('A', 1, 500, 4), ('A', 2, 70, 70)")
    sql(at_b, f"SET statement_timeout = '60s'; SET tidemark.after = '{sql(at_a, 'SHOW tidemark.position')[0][0]}'")
    wrong = [f"{query} gave {rows}, not {due}" for query, due in CASES if (rows := sql(at_b, query)) != due]
    verdict(bool(wrong), "; ".join(wrong) or "the copy gave the owner's answers")
