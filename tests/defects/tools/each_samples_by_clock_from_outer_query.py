"""`each` still takes a sample by the clock, if the clock comes from an outer query or orders an aggregate. Each site picks another sample.

Class: wrong
Promise: docs/scope.md: "The order may not go by the clock", and such a statement gets 0A000 with no effect.
Cause: `picks_by_clock` (crates/sql/src/compile/planner/ties.rs) takes no slot of an outer query as computed, and does not look at aggregates.
Right outcome: 500 rows or none. The control has a constant in the clock's place.
"""

from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.moves]\nA = ["B"]\nB = ["A"]\n[report_copies.t]\nB = ["A"]\n'
CASES = {
    "LATERAL": "UPDATE t SET n = 1 FROM (SELECT {}::text AS salt) z, LATERAL (SELECT port, id FROM moves "
    "ORDER BY md5(port || id || z.salt), port, id LIMIT 500) x WHERE t.port = x.port AND t.id = x.id",
    "aggregate": "UPDATE t SET n = 1 WHERE port || id IN (SELECT unnest((array_agg(port || id ORDER BY md5(port || id || {})))[1:500]) FROM moves)",
}


def size(statement):
    must(folder, "each", "UPDATE t SET n = 0"), tidemark(folder, "each", statement)
    return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM t WHERE n = 1")[0][0]


with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    for table in "moves", "t":
        sql(a, f"CREATE TABLE {table} (port text, id int, n int, PRIMARY KEY (port, id))")
        for port in "AB":
            patiently(sites[port], f"INSERT INTO {table} SELECT '{port}', generate_series(1, 1000)")
    all(size(it.format("'x'")) == 500 for it in CASES.values()) or not_staged("the control failed")
    sizes = {name: [size(it.format("now()")) for _ in range(6)] for name, it in CASES.items()}
verdict(any(set(it) - {0, 500} for it in sizes.values()), f"samples of 500 had {sizes}")
