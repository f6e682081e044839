"""P14, P84, P92: random queries must give the same answer at a copy, which hands out only summaries of rows, as at their owner. There are no faults.

    copy_answers.py SECONDS
"""
import collections, sys, time
from random import choice, random, randrange
from common import as_migration, cluster, not_staged, verdict
from pq import Connection, Error

SCHEMA = """CREATE TABLE t (o text, k int, gone int, a int, b bigint, c smallint, r numeric, PRIMARY KEY (o, k)); CREATE TABLE u (o text, k int, a int, b bigint, c smallint, r numeric, PRIMARY KEY (o, k));
    INSERT INTO t SELECT 'A', g, 0, nullif(g * 7 % 23 - 8, 6), nullif(g * 5 % 17 - 6, 9), g * 3 % 11 - 3, g % 5 + 0.5 * (g % 2) FROM generate_series(1, 12) g;
    INSERT INTO u (o, k, a, b, c, r) SELECT 'A', k, c * 2, a, b, r FROM t WHERE k < 7; ALTER TABLE t DROP gone; ALTER TABLE t ADD d int DEFAULT 9; ALTER TABLE u ADD d int;
    UPDATE t SET d = k WHERE k % 3 = 0; UPDATE u SET d = 9 - k WHERE k > 2; CREATE INDEX ON u (o, c); CREATE VIEW v AS SELECT o, k, b AS a, a AS b, c, r, d FROM t WHERE c <> 2;
    CREATE FUNCTION same(n bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT n';
    CREATE FUNCTION above(n bigint) RETURNS SETOF t STABLE LANGUAGE sql AS 'SELECT * FROM t WHERE a > n';
    CREATE FUNCTION rising(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE found_rows bigint := 0; one record; BEGIN
        FOR one IN SELECT a > n AS is_above FROM t ORDER BY k LOOP n := n + 1; found_rows := found_rows + coalesce(one.is_above::int, 0); END LOOP; RETURN found_rows; END $$"""


def column(names):
    return f"{choice(names)}.{choice('aaaabbcd')}"


def known(names):
    n = randrange(-4, 9)
    return choice([str(n)] * 10 + [f"'{n}'", f"{n}.5", f"({n})::bigint", f"({n})::real", "NULL", "$1::int", "$1::int + 1", f"same({n})", f"(SELECT {n})", "3000000000", "-9223372036854775807 - 1",
                                   "9223372036854775807", column(names), column(names), f"{choice(names)}.r", f"{choice(names)}.k", f"rising({column(names)})"])


def test(names, depth=2):
    x, y, z, compare = column(names), known(names), known(names), choice(["<", "<=", "=", "<>", ">", ">="])
    if depth and random() < 0.4:
        one, other, inner = test(names, depth - 1), test(names, depth - 1), f"s{depth}"
        query = f"FROM {choice('tuv')} {inner} WHERE {test([inner, inner, *names], depth - 1)}"
        return choice([f"({one} AND {other})", f"({one} OR {other})", f"(NOT {one})", f"({one} IS NOT TRUE)", f"CASE WHEN {one} THEN {other} END", f"EXISTS (SELECT {query})",
                       f"({x} {compare} {choice(['ANY', 'ALL'])} (SELECT {column([inner, *names])} {query}))", f"(({x}, {y}) IN (SELECT {inner}.a, {inner}.c {query}))", f"((SELECT count(*) {query}) {compare} {x})"])
    return "(" + choice([f"{x} {compare} {y}"] * 5 + [
        f"{y} {compare} {x}", f"{x} IS NULL", f"{x} IS NOT NULL", f"{x} {choice(['', 'NOT'])} BETWEEN {y} AND {z}", f"{y} BETWEEN {x} AND {column(names)}", f"{x} {choice(['', 'NOT'])} IN ({y}, {z}, {known(names)})",
        f"{y} IN ({x}, {z})", f"{x} IN ({y})", f"{x} IS DISTINCT FROM {y}", f"({x}, {column(names)}) {compare} ({y}, {z})", f"({x}, {y}) IN ((1, 2), ({z}, {column(names)}))", f"({x}, {column(names)}) IS NULL",
        f"CASE {x} WHEN {y} THEN true WHEN {z} THEN false END", f"nullif({x}, {y}) {compare} {z}", f"coalesce({x}, 0) {compare} {y}", f"{x}::bigint {compare} {y}", f"{x}::int {compare} {y}", f"+{x} {compare} {y}",
        f"{x} = ANY (ARRAY[{y}, 2])", f"least({x}, {y}) {compare} {z}", f"CASE WHEN true THEN {x} END {compare} {y}", f"coalesce({x}) {compare} {y}", f"length(to_jsonb({choice(names)})::text) % 2 = 0"]) + ")"


def source(name):
    inner = f"SELECT * FROM {choice('tu')} i WHERE {test(['i'], 0)}"
    return choice(["t", "t", "t", "t", "u", "v", f"({inner})", f"({inner} UNION ALL SELECT * FROM u)", f"({inner} ORDER BY k LIMIT 5)", "above(2)", f"(SELECT o, k, a, a AS b, c, r, d FROM t i WHERE {test(['i'], 0)})"]) + f" {name}"


def query():
    names, kind = ["x"], choice(["", "LEFT", "RIGHT", "FULL"])
    sources = source("x")
    if random() < 0.4:
        names = ["x", "y"]
        sources += choice([f" {kind} JOIN {source('y')} ON x.k = y.k AND {test(names, 0)}", f" {kind} JOIN {source('y')} USING ({choice('abcd')})", f" JOIN {source('y')} ON x.a = y.{choice('akb')}",
                           f" LEFT JOIN LATERAL (SELECT * FROM u i WHERE {test(['i', 'x'], 0)}) y ON true", f" NATURAL {kind} JOIN {source('y')}"])
    rest, x, one = f"FROM {sources}" + f" WHERE {test(names)}" * (random() < 0.7), column(names), test(names, 1)
    simple = f"{x} > {randrange(5)}"
    return choice([f"SELECT x.k, {one} {rest}"] * 4 + [
        f"SELECT x.k {rest}", f"SELECT x.k, {x} {rest}", f"SELECT x.* {rest}", f"SELECT count(*) {rest} GROUP BY {x} HAVING {simple}", f"SELECT {simple}, count(*) {rest} GROUP BY {choice([x, '1', simple])}",
        f"SELECT count(DISTINCT {x}), count(*) FILTER (WHERE {one}) {rest}", f"SELECT max({x}) > 2, bool_and({one}) {rest}", f"SELECT DISTINCT {one} {rest}", f"SELECT DISTINCT ON ({x}) {simple} {rest}",
        f"SELECT x.k, {simple}, rank() OVER (PARTITION BY {one} ORDER BY {x}) {rest}", f"SELECT string_agg(x.k::text, ',' ORDER BY {x}, x.k) {rest}", f"SELECT x.k, {simple} {rest} ORDER BY {x}, 1 LIMIT 3",
        f"WITH w AS (SELECT {x} AS n, x.k {rest}) SELECT w.k, w.n > 2, z.n < 5 FROM w, w z WHERE w.k = z.k", f"SELECT k, n > 2 FROM (SELECT {x} AS n, x.k {rest}) w WHERE n <> 5",
        f"WITH RECURSIVE w (n) AS (SELECT -3 UNION SELECT n + 1 FROM w, {choice('tv')} x WHERE x.a > n AND {test(['x'], 0)} AND n < 20) SELECT n FROM w",
        f"SELECT x.k, generate_series(1, 2) < {x} {rest}", f"SELECT {x} {rest} EXCEPT SELECT b FROM u WHERE b > 1"])


def answer(connection, text, parameters):
    try:
        return sorted(map(str, connection.run(text, parameters)[0][2]))
    except Error as error:
        return error.code


wrong, counts = [], collections.Counter()
with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies.t]\nA = ["B"]\nB = ["A"]\n[copies.u]\nA = ["B"]\nB = ["A"]\n', "--memory", "256") as (_, sites):
    owner, holder = Connection(sites["A"]["dsn"]), Connection(sites["B"]["dsn"])
    before, drop, after = SCHEMA.partition("ALTER TABLE t DROP gone;")
    owner.run(before), owner.run(as_migration(drop))
    position = owner.rows(f"{after}; SHOW tidemark.position")[0][0]
    holder.run(f"SET statement_timeout = '60s'; SET tidemark.after = '{position}'")
    end = time.time() + int(sys.argv[1])
    while time.time() < end:
        text = query()
        parameters = [str(randrange(-2, 6))] * ("$1" in text)
        due, got = answer(owner, text, parameters), answer(holder, text, parameters)
        counts["answered" if isinstance(due, list) else due] += 1
        wrong += [f"{text} {parameters} gave {str(got)[:150]}, and its owner {str(due)[:150]}"] * (got != due or due == "XX000")
print(*sorted(wrong, key=len)[:12], sep="\n")
if not counts["answered"]:
    not_staged(f"no query was answered: {dict(counts)}")
verdict(wrong, f"{len(wrong)} differ; {dict(counts)}")
