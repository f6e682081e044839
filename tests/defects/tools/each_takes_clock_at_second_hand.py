"""`each` accepts an OFFSET, an order or an owner that gets the time through a function's argument or another query's column.

Class: wrong
Promise: docs/scope.md: `now()` gives the time at which the run began, at every site.
Cause: each site read its own clock, and the check passed an OFFSET, an argument or an owner whose value it could not follow.
Right outcome: each statement writes 500 rows, as with a constant in the clock's place, and all rows get one time, also in a resumed run.
"""

from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.moves]\nA = ["B"]\nB = ["A"]\n[report_copies.t]\nB = ["A"]\n'
NUMBER = "extract(microseconds FROM {})::int % 500"
OWNER = "CASE WHEN md5({}::text) < '8' THEN 'A' ELSE 'B' END"
PAGE = "ARRAY(SELECT port || id FROM moves ORDER BY port, id OFFSET c LIMIT 500)"
CASES = {
    "OFFSET from an argument": f"port || id IN (SELECT unnest(page({NUMBER})))",
    "OFFSET from a column": f"port || id IN (SELECT unnest({PAGE}) FROM (SELECT DISTINCT {NUMBER} c) x)",
    "OFFSET from both": f"port || id IN (SELECT unnest(page(c)) FROM (SELECT DISTINCT {NUMBER} c) x)",
    "order from both": "port || id IN (SELECT unnest(sample(c)) FROM (SELECT DISTINCT {}::text c) x)",
    "owner from an argument": f"port = same({OWNER})",
    "owner from a column": f"port = (SELECT c FROM (SELECT DISTINCT {OWNER} c) x)",
    "owner from both": f"port = (SELECT same(c) FROM (SELECT DISTINCT {OWNER} c) x)",
    "owner from IN": f"port IN (SELECT c FROM (SELECT DISTINCT {OWNER} c) x)",
    "owner from unnest": f"port IN (SELECT c FROM unnest(ARRAY[{OWNER}]) c)",
    "owner from EXISTS": f"EXISTS (SELECT FROM (SELECT DISTINCT {OWNER} c) x WHERE c = port)",
    "owner from a join": f"FROM (SELECT DISTINCT {OWNER} c) x WHERE port = c",
    "owner from a plain join": f"FROM (SELECT {OWNER} c) x WHERE port = c",
    "owner from VALUES": f"FROM (VALUES ({OWNER})) x (c) WHERE port = c",
    "owner from a UNION": f"port IN (SELECT {OWNER} UNION SELECT 'none')",
    "owner from a FULL JOIN": f"port IN (SELECT c FROM (SELECT {OWNER} c) x FULL JOIN (SELECT 'none' d) y ON c = d)",
    "owner from a window": f"port IN (SELECT max({OWNER}) OVER ())",
    "owner from a recursive query": f"port IN (WITH RECURSIVE r (c) AS (SELECT {OWNER} UNION SELECT c FROM r) TABLE r)",
}
# The clock picks nothing here.
INDEPENDENT = [
    "now() > '2020-01-01' AND port || id IN (SELECT unnest(page(7)))",
    "now() > '2020-01-01' AND id <= 250 AND cardinality(page(id)) = 500",
    "now() > '2020-01-01' AND (port, id) IN (SELECT port, id FROM moves ORDER BY port, id LIMIT 500)",
    "now() > '2020-01-01' AND port = (SELECT min(c) FROM (SELECT DISTINCT port c, now() FROM moves) x)",
    "FROM (SELECT DISTINCT port p, now() at FROM moves) x WHERE port = p AND at > '2020-01-01' AND id <= 250",
]


def size(rest):
    must(folder, "each", "UPDATE t SET n = 0")
    done = tidemark(folder, "each", f"UPDATE t SET n = 1 {'' if rest.startswith('FROM') else 'WHERE'} {rest}")
    if done.returncode:
        return done.stdout + done.stderr
    return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM t WHERE n = 1")[0][0]


with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    for table in "moves", "t":
        sql(a, f"CREATE TABLE {table} (port text, id int, n int, PRIMARY KEY (port, id))")
        for port in "AB":
            patiently(sites[port], f"INSERT INTO {table} SELECT '{port}', generate_series(1, 500)")
    for head, body in {
        "sample(text) RETURNS text[]": "(ARRAY(SELECT port || id FROM moves ORDER BY md5(port || id || $1)))[1:500]",
        "page(c int) RETURNS text[]": PAGE,
        "same(text) RETURNS text": "$1",
    }.items():
        sql(a, f"CREATE FUNCTION {head} STABLE LANGUAGE sql AS 'SELECT {body}'")
    patiently(sites["B"], "SELECT same('A')")
    controls = INDEPENDENT + [it.format("time '10:00:01.0003'") for it in CASES.values()]
    assert set(accepted := [size(it) for it in controls]) == {500}, accepted
    sizes = {name: {size(it.format("now()")) for _ in range(2)} for name, it in CASES.items()}
    # B's part fails at first, and runs later.
    sql(a, "CREATE TABLE stamps (port text PRIMARY KEY, n int, at timestamptz[]) WITH (tidemark.owner_column = port)")
    for port, n in ("A", 1), ("B", 0):
        patiently(sites[port], f"INSERT INTO stamps VALUES ('{port}', {n})")
    stamp = "UPDATE stamps SET n = 1 / n, at = ARRAY[now(), statement_timestamp(), localtimestamp]"
    [(began,)] = sql(a, "SELECT now()")
    run = tidemark(folder, "each", stamp).stdout.split()[1]
    patiently(sites["B"], "UPDATE stamps SET n = 1 WHERE port = 'B'")
    must(folder, "each", stamp, "--resume", run)
    times = {at for port in "AB" for at in patiently(sites[port], f"SELECT at FROM stamps WHERE port = '{port}'")[0][0]}
is_wrong = any(it != {500} for it in sizes.values()) or len(times) != 1 or min(times) < began
verdict(is_wrong, f"they wrote {sizes}, and the stamps are {times}")
