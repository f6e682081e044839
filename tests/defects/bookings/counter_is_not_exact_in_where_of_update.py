"""Under `tidemark.counters`, an UPDATE whose WHERE tests the counter in a subquery commits although the true number fails that
test.

A block loads a voyage with 50 free, and takes 3 only if 40 stay in reserve. Another booking leaves 10 meanwhile. The COMMIT
succeeds, and 7 are left. A compare-and-set in that form wins on a number that is gone. With `free` written straight in the
WHERE, both get `40001`.

Class: wrong
Promise: docs/counters.md: "These stay exact, and so wait or get `40001` as they do without the setting: [...] The WHERE of an
UPDATE or DELETE, such as a compare-and-set."
Cause: `Trimmer::scan` (crates/sql/src/compile/planner/trim.rs) leaves `numbers` empty only for the scan of the written row. A
subquery in the WHERE gets them like a query, so `show_row` (crates/sql/src/run/counters.rs) takes the offset off, and the test
is made on the number that was shown.
Right outcome: each COMMIT gets `40001`, or its UPDATE changes no row.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROW = "port = 'A' AND voyage = {0}"
CONDITIONS = {
    "control": "free - 3 >= 40",
    "reserve": f"(SELECT free FROM sailings WHERE {ROW}) - 3 >= 40",
    "EXISTS": f"EXISTS (SELECT 1 FROM sailings WHERE {ROW} AND free - 3 >= 40)",
    "compare-and-set": f"(SELECT free FROM sailings WHERE {ROW}) = 50",
    "an ORM's filter with a join": f"(port, voyage) IN (SELECT port, voyage FROM sailings JOIN reserves USING (voyage) WHERE {ROW} AND free > kept)",
}


def sell(voyage, condition):
    """What is left at the end."""
    row = ROW.format(voyage)
    sql(block, "BEGIN")
    sql(block, f"SELECT free FROM sailings WHERE {row}")
    attempt(block, f"UPDATE sailings SET free = free - 3 WHERE {row} AND {condition.format(voyage)}")
    sql(rival, f"UPDATE sailings SET free = free - 40 WHERE {row}")
    attempt(block, "COMMIT")
    return sql(rival, f"UPDATE sailings SET free = free WHERE {row} RETURNING free")[0][0]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(rival, "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage))")
    sql(rival, "INSERT INTO sailings SELECT 'A', n, 50 FROM generate_series(0, 9) n")
    sql(
        rival,
        "CREATE TABLE reserves (voyage int PRIMARY KEY, kept int); INSERT INTO reserves SELECT n, 40 FROM generate_series(0, 9) n",
    )
    sql(block, "SET tidemark.counters = 'sailings.free'")
    left = {name: sell(voyage, condition) for voyage, (name, condition) in enumerate(CONDITIONS.items())}
    if left["control"] != 10:
        not_staged(f"the control left {left['control']}")
    verdict(
        any(free != 10 for free in left.values()),
        f"10 were free at each COMMIT, so no condition held, and these are left: {left}",
    )
