"""`each` still takes a sample, or an owner, by the clock. Each site picks another, and the command succeeds.

Severity: wrong answer (rows are written that no single run of the statement could write).
Promise: docs/scope.md: a statement may not pick among several owners' rows in an order that goes by the clock, nor "take an owner from the
  clock". It "gets 0A000 at every site, with no effect".
Cause: `picks_by_clock` (crates/sql/src/compile/planner/ties.rs:28-40) counts an ORDER BY only beside a LIMIT or DISTINCT ON, so not one that
  ARRAY() or an outer aggregate collects, and never looks at the LIMIT's or OFFSET's own expression. `concerns_one_site`
  (crates/sql/src/run/parts.rs:134) passes any subquery that reads a column of the written row: right for random(), but not for now(), which
  all rows share. `agrees_on_owners` (parts.rs:33) is asked only of an INSERT.
Right outcome: 500 rows, or a refusal. The control has a constant in the clock's place.
"""

from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.moves]\nA = ["B"]\nB = ["A"]\n[report_copies.t]\nB = ["A"]\n'
CASES = {
    "correlated": "(port, id) IN (SELECT port, id FROM moves m WHERE m.id % 2 = t.id % 2 ORDER BY md5(port || id || {}), port, id LIMIT 250)",
    "ARRAY()": "port || id IN (SELECT unnest((ARRAY(SELECT port || id FROM moves ORDER BY md5(port || id || {})))[1:500]))",
    "sorted subquery": "port || id IN (SELECT unnest((array_agg(port || id))[1:500]) FROM (SELECT * FROM moves ORDER BY md5(port || id || {})) x)",
    "OFFSET": "(port, id) IN (SELECT port, id FROM moves ORDER BY port, id OFFSET extract(microseconds FROM {})::int % 500 LIMIT 500)",
    "argument": "port || id IN (SELECT unnest(sample({}::text)))",
    "column": "port || id IN (SELECT unnest((ARRAY(SELECT k FROM (SELECT port || id k, {}::text c FROM moves) x ORDER BY md5(k || c)))[1:500]))",
    "outer column": "port || id IN (SELECT unnest((ARRAY(SELECT port || id FROM moves ORDER BY md5(port || id || c)))[1:500]) FROM (SELECT {}::text c) x)",
    "owner beside a join": "port = CASE WHEN md5({}::text) < '8' THEN 'A' ELSE 'B' END AND id IN (SELECT id FROM moves)",
    "owner": "port = CASE WHEN md5({}::text) < '8' THEN 'A' ELSE 'B' END",
}
# The clock picks nothing here that another site picks too.
INDEPENDENT = [
    "now() > '2020-01-01' AND port || id IN (SELECT unnest(sample('x')))",
    "id IN (SELECT id FROM moves m WHERE m.port = t.port ORDER BY id + 0 * length(now()::text), id LIMIT 250)",
    "now() > '2020-01-01' AND id % 2 = (SELECT v.id % 2 * 2 FROM seen v WHERE v.id = t.id ORDER BY v.id, v.port LIMIT 1)",
    "now() > '2020-01-01' AND id % 2 = (SELECT m.id % 2 * 2 FROM moves m ORDER BY abs(m.id - t.id), port, id LIMIT 1)",
    "id = ANY (ARRAY(SELECT id FROM seen WHERE id <= 250 AND now() > '2020-01-01' ORDER BY id))",
]


def size(condition):
    must(folder, "each", "UPDATE t SET n = 0")
    if tidemark(folder, "each", f"UPDATE t SET n = 1 WHERE {condition}").returncode:
        return "refused"
    return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM t WHERE n = 1")[0][0]


with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    for table in "moves", "t":
        sql(a, f"CREATE TABLE {table} (port text, id int, n int, PRIMARY KEY (port, id))")
        for port in "AB":
            patiently(sites[port], f"INSERT INTO {table} SELECT '{port}', generate_series(1, 500)")
    sql(a, "CREATE VIEW seen AS SELECT DISTINCT port, id FROM moves")
    body = "SELECT (ARRAY(SELECT port || id FROM moves ORDER BY md5(port || id || $1)))[1:500]"
    sql(a, f"CREATE FUNCTION sample(text) RETURNS text[] STABLE LANGUAGE sql AS '{body}'")
    assert (accepted := [size(it) for it in INDEPENDENT]) == [500] * len(INDEPENDENT), accepted
    controls = [size(it.format("time '10:00:01.0003'" if name == "OFFSET" else "'x'")) for name, it in CASES.items()]
    set(controls) == {500} or not_staged(f"the controls had {controls}")
    sizes = {name: [size(it.format("now()")) for _ in range(5)] for name, it in CASES.items()}
verdict(any(set(it) - {"refused", 500} for it in sizes.values()), f"samples of 500 had {sizes}")
