"""Under `tidemark.counters`, a block commits although the true number fails its test, if that is in RETURNING, in a WHERE over a
table function, in INTERSECT, or in a CASE whose condition has no comparison operator.

The block is told that at least 40 are free, and takes 3. Another booking leaves 10 meanwhile. The COMMIT succeeds, and 7 are left.

Class: wrong
Promise: docs/counters.md: "These stay exact [...] In a query, every condition and comparison. Only `=`, [...] between the bare
column and a constant or parameter of its type let the number move, as long as their outcome stays."
Cause: `returned_numbers` (crates/sql/src/compile/summary.rs) gives every use in RETURNING the purpose SHOWN, and no comparisons.
In crates/sql/src/compile/planner/trim.rs, `Trimmer::source` passes no purpose into a `Source::Function`, and takes the branches of
INTERSECT for those of UNION ALL. `Trimmer::note` knows a test only by its operator, and not by its place in a CASE.
Right outcome: each COMMIT gets `40001`, as the control's does.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROW = "port = 'A' AND voyage = {0}"
SELL = f"UPDATE sailings SET free = free - 3 WHERE {ROW}"
BLOCKS = {
    "control": [f"SELECT free >= 40 FROM sailings WHERE {ROW}", SELL],
    "RETURNING": [f"{SELL} RETURNING free >= 37"],
    "table function": [f"SELECT true FROM all_sailings() WHERE {ROW} AND free >= 40", SELL],
    "INTERSECT": [f"SELECT true FROM (SELECT free FROM sailings WHERE {ROW} INTERSECT SELECT generate_series(40, 60)) it", SELL],
    "CASE": [f"SELECT CASE WHEN (free / 40)::bool THEN true END FROM sailings WHERE {ROW}", SELL],
}
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage));
INSERT INTO sailings SELECT 'A', n, 50 FROM generate_series(0, 9) n;
CREATE FUNCTION all_sailings() RETURNS TABLE (port text, voyage int, free int) STABLE LANGUAGE sql AS $$
    SELECT port, voyage, free FROM sailings
$$"""


def sell(voyage, statements):
    """What is left at the end."""
    sql(block, "BEGIN")
    if (answers := [sql(block, it.format(voyage)) for it in statements])[0] != [(True,)]:
        not_staged(f"{statements} gave {answers}")
    sql(rival, f"UPDATE sailings SET free = free - 40 WHERE {ROW}".format(voyage))
    attempt(block, "COMMIT")
    return sql(rival, f"UPDATE sailings SET free = free WHERE {ROW} RETURNING free".format(voyage))[0][0]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(rival, SCHEMA)
    sql(block, "SET tidemark.counters = 'sailings.free'")
    left = {name: sell(voyage, statements) for voyage, (name, statements) in enumerate(BLOCKS.items())}
    if left["control"] != 10:
        not_staged(f"the control left {left['control']}")
    verdict(
        any(free != 10 for free in left.values()), f"10 were free at each COMMIT, so no test held, and these are left: {left}"
    )
