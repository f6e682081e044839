#!/usr/bin/python3
"""A block makes a table, reads from it, and adds a constraint to a table that other sites write. It gets 40001 at every try.

The trial of the constraint takes table ids, so the new table has another OID when the block runs again. `Answer::digest`
(crates/executor/src/program.rs) takes that for another answer. Promise P92.
"""
from common import attempt, cluster, connect, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n"
CASES = [("SELECT * FROM {new}", "ALTER x SET NOT NULL"), ("INSERT INTO {new} VALUES (1) RETURNING id", "ADD UNIQUE (port, x)")]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, seen = connect(sites["A"]), []
    sql(at_a, "CREATE TABLE t (port text, id int, x int, PRIMARY KEY (port, id))")
    for n, (query, constraint) in enumerate(CASES):
        block = ["BEGIN", "CREATE TABLE {new} (id int PRIMARY KEY)", query, f"ALTER TABLE t {constraint}", "COMMIT"]
        outcomes = [attempt(at_a, statement.format(new=f"new{n}")) for statement in block]
        seen += [f"{constraint} gave {outcome}" for outcome in outcomes if isinstance(outcome, str)]
    verdict(bool(seen), "; ".join(seen) or "each block committed")
