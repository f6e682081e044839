"""Under `tidemark.counters`, a query's `free >= 39.5` is not held exact at COMMIT, so a block sells although the true number
fails its test.

It is so wherever the column must be cast to be compared: an integer with a decimal constant, or a `numeric` with a float
parameter. It is also so if the comparison is outside a subquery with a LIMIT. `free >= 40` gets `40001`, as promised.

Class: wrong
Promise: docs/counters.md: "These stay exact, and so wait or get `40001` as they do without the setting: [...] In a query, `=`,
`<>`, `<`, `<=`, `>` and `>=` between the column and a constant or parameter."
Cause: `Trimmer::note` (crates/sql/src/compile/planner/trim.rs) calls `comparison_of` only for a bare slot of the scan. Under a
cast, or as a subquery's output, the column counts as merely shown, so `numbers` (crates/sql/src/compile/summary.rs) gives
`show_row` no comparison to keep.
Right outcome: each COMMIT gets `40001`, as the control's does.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROW = "port = 'A' AND voyage = {0}"
QUERIES = {
    "control": ("free", f"SELECT free FROM sailings WHERE {ROW} AND free >= 40"),
    "decimal constant": ("free", f"SELECT free FROM sailings WHERE {ROW} AND free >= 39.5"),
    "float": ("tons", f"SELECT tons FROM sailings WHERE {ROW} AND tons >= 39.5::float8"),
    "outside a LIMIT": ("free", f"SELECT free FROM (SELECT * FROM sailings WHERE {ROW} LIMIT 1) s WHERE free >= 40"),
}


def sell(voyage, column, query):
    """How the block ends, which has found 50 and takes one, if 10 are left by then."""
    row = ROW.format(voyage)
    sql(block, "BEGIN")
    [(shown,)] = sql(block, query.format(voyage))
    sql(block, f"UPDATE sailings SET {column} = {shown - 1} WHERE {row}")
    sql(rival, f"UPDATE sailings SET {column} = 10 WHERE {row}")
    ending = attempt(block, "COMMIT")
    return "COMMIT" if ending == -1 else ending


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    block, rival = connect(sites["A"]), connect(sites["A"])
    sql(
        rival,
        "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), tons numeric CHECK (tons >= 0), PRIMARY KEY (port, voyage))",
    )
    sql(rival, "INSERT INTO sailings SELECT 'A', n, 50, 50 FROM generate_series(0, 9) n")
    sql(block, "SET tidemark.counters = 'sailings.free, sailings.tons'")
    seen = {name: sell(voyage, *query) for voyage, (name, query) in enumerate(QUERIES.items())}
    if seen["control"] != "40001":
        not_staged(f"the control got {seen['control']}")
    verdict(
        "COMMIT" in seen.values(),
        f"10 were left at each COMMIT, so no query would have given its row, and the blocks ended with {seen}",
    )
