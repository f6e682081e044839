"""Under `tidemark.counters`, MERGE takes its source for the row that it writes. So another's change is applied twice, and a
compare-and-set in WHEN wins on a number that is gone.

A block is shown 50, and takes one with a MERGE whose source is the same table. A rival gives 3 back meanwhile. The COMMIT
stores 55 where 52 is right, so three slots exist twice. The same as UPDATE ... FROM stores 52. And `WHEN MATCHED AND free =
50` commits when 53 are free, where `ON ... AND free = 50` gets `40001`.

Class: wrong
Promise: docs/guarantees.md: the transaction is "as if it had only tested each number against its bound [...] and had written
`free = free + d`. So no slot is sold twice, and no update is lost." docs/counters.md: a compare-and-set stays exact.
Cause: `trim_bare_join` (crates/sql/src/compile/planner/trim.rs) takes the first of the `used` slots for the written row, but
`compile/merge.rs` lists the source first. So the source's scan gives true numbers, to which `assign_counters` adds the offset
again, and the target's gives shown ones to WHEN.
Right outcome: 52 is stored and the compare-and-set gets `40001`, or both get `40001` and leave 53.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

JOIN = "t.port = s.port AND t.voyage = s.voyage AND s.port = 'A' AND s.voyage = {0}"
ROW = "t.port = 'A' AND t.voyage = v.n"
# Each with the numbers that it may leave.
WRITES = {
    "control of the sale": (f"UPDATE sailings t SET free = s.free - 1 FROM sailings s WHERE {JOIN}", {52, 53}),
    "control of the compare-and-set": (
        f"MERGE INTO sailings t USING (VALUES ({{0}})) v (n) ON {ROW} AND free = 50 WHEN MATCHED THEN UPDATE SET free = 49",
        {53},
    ),
    "sale": (f"MERGE INTO sailings t USING sailings s ON {JOIN} WHEN MATCHED THEN UPDATE SET free = s.free - 1", {52, 53}),
    "compare-and-set": (
        f"MERGE INTO sailings t USING (VALUES ({{0}})) v (n) ON {ROW} WHEN MATCHED AND free = 50 THEN UPDATE SET free = 49",
        {53},
    ),
}


def left_after(voyage, write):
    row = f"WHERE port = 'A' AND voyage = {voyage}"
    sql(block, "BEGIN")
    sql(block, f"SELECT free FROM sailings {row}")
    attempt(block, write.format(voyage))
    sql(rival, f"UPDATE sailings SET free = free + 3 {row}")
    attempt(block, "COMMIT")
    return sql(rival, f"UPDATE sailings SET free = free {row} RETURNING free")[0][0]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(rival, "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage))")
    sql(rival, "INSERT INTO sailings SELECT 'A', n, 50 FROM generate_series(0, 9) n")
    sql(block, "SET tidemark.counters = 'sailings.free'")
    left = {name: left_after(voyage, write) for voyage, (name, (write, _)) in enumerate(WRITES.items())}
    wrong = [name for name, (_, right) in WRITES.items() if left[name] not in right]
    if any(name.startswith("control") for name in wrong):
        not_staged(f"the controls left {left}")
    verdict(bool(wrong), f"from 50, with 3 given back and at most one sold, these are left: {left}")
