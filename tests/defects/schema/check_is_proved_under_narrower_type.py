#!/usr/bin/python3
"""A migration that widens a column and adds a CHECK on it has the other sites' rows tried under the older type.

`row_rule` (crates/sql/src/ddl/proof.rs) gives the owners the columns' new names, but not their new types. So a CHECK that holds is refused, and one
that does not is made. Promise: "A constraint is made only if it holds at every owner" (docs/guarantees.md), and P92.
"""
from common import attempt, cluster, connect, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
# The older type, the new one, the value at B, the CHECK, and what PostgreSQL says.
CASES = [
    ("integer", "bigint", "100000", "x * 100000 > 0", -1),
    ("smallint", "integer", "1000", "x * x > 0", -1),
    ("integer", "bigint", "1", "x << 31 < 0", "23514"),
    ("integer", "bigint", "-1", "length(to_hex(x)) <= 8", "23514"),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at_a, at_b, seen = connect(sites["A"]), connect(sites["B"]), []
    for n, (old, new, value, check, expected) in enumerate(CASES):
        sql(at_a, f"CREATE TABLE t{n} (port text, id int, x {old}, PRIMARY KEY (port, id))")
        sql(at_b, f"INSERT INTO t{n} VALUES ('B', 1, {value})")
        outcome = attempt(at_a, f"ALTER TABLE t{n} ALTER x TYPE {new}; ALTER TABLE t{n} ADD CHECK ({check})")
        seen += [f"{check} over {value} gave {outcome}, not {expected}"] * (outcome != expected)
    verdict(bool(seen), "; ".join(seen) or "each CHECK was judged under the new type")
