"""GROUP BY with string_agg, array_agg or json_agg gets 54000 and spills nothing, if the groups' rows come interleaved.

There are 1,000 groups of 400 kB each. If all have been seen before the statement holds 32 MiB, as when rows come in the order of time
and are grouped by customer, they all stay in memory and grow to the limit. The control has the same sizes, with each group's rows together.

Class: promise
Promise: docs/plans.md: "Once a statement holds 32 MiB, its sorts, groups, `DISTINCT` and window functions go on through files on its
node's disk." Its list of what "must still fit in the statement's 256 MiB" has `count(DISTINCT ...)`, but none of these aggregates.
Cause: crates/sql/src/run/group.rs, `keyed_groups`: `should_spill` is asked only when a new group is made, and the rows of a known
group are always added in memory.
Right outcome: PostgreSQL's answer, with the later rows of known groups going through the sorter too. Failing that, the manual lists this limit.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

# The size of one group's result, and the sum of those in PostgreSQL.
SIZES = {
    "length(string_agg(note, ''))": 400_000_000,
    "cardinality(array_agg(note))": 400_000,
    "json_array_length(json_agg(note))": 400_000,
}
ROWS = "SELECT n, lpad(n::text, 1000, '.') AS note FROM generate_series(0, 399999) n"

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '40s'")
    wrong = []
    for size, total in SIZES.items():
        query = f"SELECT count(*), sum(size) FROM (SELECT {size} AS size FROM ({ROWS}) notes GROUP BY n {{}}) groups"
        control, got = attempt(a, query.format("/ 400")), attempt(a, query.format("% 1000"))
        if control != [(1000, total)]:
            not_staged(f"{size}, with each group's rows together: {control}")
        if got != [(1000, total)]:
            wrong.append(f"{size}: {got}")
verdict(bool(wrong), f"interleaved, {len(wrong)} of 3 fail {wrong}; with each group's rows together none does")
