"""Under `tidemark.counters`, a block that loads its row through a table function gets `40001` whenever the number has moved, if the
query has a condition or a join on any other column of that function, such as the key.

Class: promise. It committed at d35c3701. Nothing tests the number, and it stays far from its bound.
Promise: docs/counters.md: "such a block commits at once", and "A query shows a recent number [...] That holds in `RETURNING`, sums and
functions too."
Cause: `Trimmer::source` (crates/sql/src/compile/planner/trim.rs) gives a `Source::Function` the purpose of *any* of its columns, and
`rows_of_routine` (crates/sql/src/run/generator.rs) then runs the whole function as a test.
Right outcome: each COMMIT succeeds, and 46 are left.
The control calls the same function with no condition.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE sailings (port text, voyage int, vessel int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage));
CREATE TABLE vessels (id int PRIMARY KEY, name text);
INSERT INTO vessels VALUES (1, 'Ada');
INSERT INTO sailings SELECT 'A', n, 1, 50 FROM generate_series(0, 2) n;
CREATE FUNCTION sailing(v int) RETURNS SETOF sailings STABLE LANGUAGE sql AS $$
    SELECT * FROM sailings WHERE port = 'A' AND voyage = v
$$"""
LOADS = {
    "control": "SELECT free FROM sailing({})",
    "WHERE": "SELECT free FROM sailing({}) WHERE vessel = 1",
    "JOIN": "SELECT free, name FROM sailing({}) JOIN vessels ON id = vessel",
}


def book(voyage, load):
    row = f"port = 'A' AND voyage = {voyage}"
    sql(block, "BEGIN")
    free = sql(block, load.format(voyage))[0][0]
    sql(block, f"UPDATE sailings SET free = {free - 1} WHERE {row}")
    sql(rival, f"UPDATE sailings SET free = free - 3 WHERE {row}")
    answer = attempt(block, "COMMIT")
    return answer if isinstance(answer, str) else sql(block, f"SELECT free FROM sailings WHERE {row}")[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(rival, SCHEMA)
    sql(block, "SET tidemark.counters = 'sailings.free'")
    left = {name: book(voyage, load) for voyage, (name, load) in enumerate(LOADS.items())}
    if left["control"] != 46:
        not_staged(f"the control gave {left['control']}")
    verdict(set(left.values()) != {46}, f"what is left, or the COMMIT's error: {left}")
