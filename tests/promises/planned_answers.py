"""P155: random joins, subqueries, views, groups and orders on indexed tables with NULLs and deleted runs. Each answer must be PostgreSQL's. usage: SECONDS [SEED]"""

import collections
import random
import sys
import time
from random import choice, randrange

from common import cluster, verdict
from pq import Connection, Error, postgres

random.seed(seed := int(sys.argv[2]) if sys.argv[2:] else randrange(10**6))
SIZES, NUMBERS = dict(t=1500, u=120, w=7), ["id", "a", "b", "c", "n"]
VIEWS = dict(
    joined="SELECT t.id, u.a, t.b, coalesce(u.c, 1) AS c, t.n, t.s, u.f FROM t LEFT JOIN u ON u.id = t.a",
    grouped="SELECT min(id) AS id, a, b, count(c) AS c, sum(n) AS n, max(s) AS s, bool_or(f) AS f FROM t GROUP BY a, b",
    united="SELECT id, a, b, c, n, s, f FROM u UNION ALL SELECT id + 5000, b, 2, a, n, s, NOT f FROM w",
    firsts="SELECT DISTINCT ON (a) id, a, b, c, n, s, f FROM u ORDER BY a, b DESC, id",
    ranked="SELECT id, a, rank() OVER (PARTITION BY a ORDER BY b) AS b, c, n, s, f FROM u",
)


def chance(share):
    return random.random() < share


def number():
    return choice([str(randrange(-1, 9))] * 12 + ["NULL::int", "2.5", "3.0", "3000000000", str(randrange(1500))])


def column(names):
    return f"{choice(names)}.{choice(NUMBERS)}"


def test(names, depth):
    x, name, sign = column(names), choice(names), choice(["=", "=", "<", "<=", ">", ">=", "<>"])
    if depth and chance(0.5):
        inner = f"q{randrange(10**6)}"
        source = f"FROM {table(depth - 1, small=True)} {inner} WHERE {choice([f'{column([inner])} = {column(names)}', 'true', f'{column([inner])} {sign} {x}'])} AND {test([inner] + names * chance(0.3), depth - 1)}"
        return choice(
            [f"({test(names, depth - 1)} {choice(['OR', 'OR', 'AND'])} {test(names, depth - 1)})"] * 4
            + [
                f"NOT ({test(names, depth - 1)})",
                f"{choice(['', 'NOT '])}EXISTS (SELECT 1 {source})",
                f"{x} {choice(['IN', 'NOT IN', '> ALL', '= ANY'])} (SELECT {column([inner])} {source})",
                f"{x} {sign} (SELECT {choice(['count', 'min', 'max'])}({column([inner])}) {source})",
                f"({x} IN (SELECT {column([inner])} {source})) IS NULL",
            ]
        )
    return choice(
        [f"{x} {sign} {number()}"] * 4
        + [
            f"{x} IS NULL",
            f"{x} IS NOT NULL",
            f"{x} IS NOT DISTINCT FROM {choice([number(), column(names)])}",
            f"{x} IN ({number()}, {number()}, {number()})",
            f"{x} {sign} {column(names)}",
            f"{x} BETWEEN {number()} AND {number()}",
            f"({name}.a, {name}.b) {sign} ({number()}, {number()})",
            f"{name}.f",
            f"NOT {name}.f",
            f"{name}.f IS NOT TRUE",
            f"coalesce({x}, 0) = 0",
            f"{name}.s LIKE '{choice(['a%', 'ab%', 'a_', '%', 'b', 'a%b'])}'",
            f"starts_with({name}.s, '{choice(['', 'a', 'ab'])}')",
            f"{x} = ANY (ARRAY[{number()}, {number()}])",
        ]
    )


def table(depth, small=False):
    if not depth or chance(0.65):
        return choice(["u", "w", "u", "united", "firsts", "ranked"] + ["t", "t", "t", "joined", "grouped"] * (not small))
    source, names = joins(depth - 1, small)
    columns = ", ".join(f"{choice([column(names)] * 6 + ['1', f'coalesce({column(names)}, 2)'])} AS {name}" for name in NUMBERS)
    tail = choice(["", "", "", f"ORDER BY {', '.join(map(str, random.sample(range(1, 8), 7)))} LIMIT 9"])
    return f"(SELECT {choice(['', '', 'DISTINCT'])} {columns}, {choice(names)}.s, {choice(names)}.f FROM {source} WHERE {test(names, 0)} {tail})"


def joins(depth, small=False):
    names = [f"r{randrange(10**6)}"]
    text = f"{table(depth, small)} {names[0]}"
    for _ in range(choice([0, 1, 1, 2, 3]) if depth else randrange(2)):
        name = f"r{randrange(10**6)}"
        on = f"{name}.{choice(['id', 'id', 'a', 'n'])} = {column(names)}" + f" AND {test(names + [name], 0)}" * chance(0.4)
        if chance(0.1):
            text += f" LEFT JOIN LATERAL (SELECT * FROM u {name} WHERE {on} ORDER BY b, id LIMIT 2) {name} ON true"
        else:
            text += f" {choice(['', '', 'LEFT', 'LEFT', 'RIGHT', 'FULL'])} JOIN {table(depth, small or len(names) > 1)} {name} ON {on}"
        names.append(name)
    return text, names


def query():
    source, names = joins(1)
    x, y, z = (f"{column(names)}" for _ in range(3))
    body = f"FROM {source} WHERE " + " AND ".join([test(names, 2) for _ in range(choice([0, 1, 1, 2]))] or ["true"])
    order = (
        "ORDER BY "
        + ", ".join(f"{place} {choice(['', '', 'DESC', 'NULLS FIRST', 'DESC NULLS LAST'])}" for place in (1, 2, 3))
        + f" LIMIT {choice([1, 5, 40, 3000])} OFFSET {choice([0, 0, 3])}"
    )
    return choice(
        [
            f"SELECT {x}, {y}, {z} {body} {order}",
            f"SELECT DISTINCT {x}, {y}, {z} {body} {order}",
            f"SELECT {x}, count(*), sum({y}) {body} GROUP BY 1 {order}",
            f"SELECT count(*), sum({x}), count({y}) {body}",
            f"SELECT min({x}), max({y}) {body}",
            f"SELECT DISTINCT ON (1) {x}, {y}, {z} {body} {order}",
        ]
    )


def change():
    name, low = choice("ttu"), randrange(1500)
    return choice(
        [
            f"DELETE FROM t WHERE id BETWEEN {low} AND {low + randrange(300)}",
            fill(name),
            f"UPDATE {name} r SET a = b, b = a % 9 WHERE {test(['r'], 1)}",
            f"DELETE FROM {name} r USING w WHERE r.a = w.a AND {test(['r', 'w'], 1)}",
        ]
    )


def fill(name):
    def value(count):
        return f"nullif((i * {randrange(1, 997)} + i / {randrange(2, 9)}) % {count}, {count - 1})"

    return f"""INSERT INTO {name} SELECT 'A', i, {value(choice([9, 60]))}, {value(6)}, {value(9)}, {value(12)} * 0.5, (ARRAY['', 'a', 'ab', 'abb', 'b'])[{value(7)}], {value(3)} = 0
        FROM generate_series(1, {SIZES[name]}) i ON CONFLICT DO NOTHING"""


def answer(connection, text):
    try:
        tag, _, rows = connection.run(text)[-1]
        return tag, [[value and float(value) for value in row] for row in rows]
    except Error as error:
        return error.code


wrong, counts = [], collections.Counter()
with cluster("[sites]\nA = 1\n") as (_, sites), postgres() as judge:
    both = judge, Connection(sites["A"]["dsn"])
    steps = [
        f"CREATE TABLE {name} (o text, id int, a int, b smallint, c bigint, n numeric, s text, f boolean, PRIMARY KEY (o, id))"
        for name in SIZES
    ]
    steps += [
        f"CREATE INDEX ON {name} ({key})"
        for name in "tu"
        for key in random.sample(["a, b", "o, a, b", "b DESC, c", "c", "n", "s", "f, a", "id", "o, c, a"], 6)
    ]
    steps += [*map(fill, SIZES), *(f"CREATE VIEW {name} AS {text}" for name, text in VIEWS.items()), "ANALYZE"]
    (
        [connection.run(step) for connection in both for step in steps],
        judge.run("SET jit = off"),
        both[1].run("SET statement_timeout = '5s'"),
    )
    end = time.time() + int(sys.argv[1])
    while time.time() < end:
        text = change() if chance(0.04) else query()
        judge.run(f"SET statement_timeout = {300 * text.startswith('SELECT')}")
        if isinstance(due := answer(judge, text), str):
            counts[f"PostgreSQL said {due}"] += 1
        elif (got := answer(both[1], text)) in ("57014", "0A000") and text.startswith("SELECT"):
            counts[got] += 1
            print(got, text)
        elif got != due:
            wrong.append(text), print(f"{text}\n  gives {str(got)[:200]}\n  and not {str(due)[:200]}")
        else:
            counts["same"] += 1
verdict(wrong, f"seed {seed}: {len(wrong)} differ; {dict(counts)}")
