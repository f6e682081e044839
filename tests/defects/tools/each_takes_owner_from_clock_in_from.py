"""`each` still takes an UPDATE's owner from the clock, if that comes through a WITH or a subquery in FROM. Both owners or neither are written.

Severity: wrong answer. 6da57b33 has it too: 98557287 is incomplete.
Promise: docs/scope.md: a statement may not "take an owner from the clock", and gets 0A000.
Cause (by reading): `takes_owner_from_clock` (crates/sql/src/run/parts.rs:128) runs after planning, when `origins` (plan/clock_use.rs:73)
follows no column into its source.
Smallest safe fix: note at compile time whether an output of a WITH or FROM query is computed from the clock, and then refuse an owner's
choice that reads a column or a subquery. Until then, list it as a known issue.
Control: a constant in the clock's place.
"""

from _limits import must, patiently
from defaults import cluster, not_staged, tidemark, verdict

CASES = [
    "WITH x AS (SELECT CASE WHEN md5({}::text) < '8' THEN 'A' ELSE 'B' END p) UPDATE t SET n = 1 FROM x WHERE port = x.p",
    "UPDATE t SET n = 1 WHERE port = (SELECT CASE WHEN md5(c) < '8' THEN 'A' ELSE 'B' END FROM (SELECT {}::text c) x)",
]


def owners(statement):
    must(folder, "each", "UPDATE t SET n = 0")
    if tidemark(folder, "each", statement).returncode:
        return "refused"
    return sum(patiently(sites[it], f"SELECT n FROM t WHERE port = '{it}'")[0][0] for it in "AB")


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n") as (folder, sites):
    patiently(sites["A"], "CREATE TABLE t (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port)")
    for port in "AB":
        patiently(sites[port], f"INSERT INTO t VALUES ('{port}', 0)")
    [owners(it.format("'x'")) for it in CASES] == [1, 1] or not_staged("the control failed")
    seen = [[owners(it.format("now()")) for _ in range(10)] for it in CASES]
verdict(any(set(it) - {"refused", 1} for it in seen), f"owners written by a statement that names one: {seen}")
