"""A table that got its primary key by ALTER TABLE has other versions, and another feed, than one that was made with it.

Promise: docs/tables.md and docs/change-feed.md speak of the primary key, however it came.
Cause: both went by the hidden row id.
Right outcome: random transactions give both tables the same answers, rows, versions and changes. A feed that cannot give a key gets 55T04.
"""

import random

from defaults import attempt, cluster, connect, sql, verdict

STATEMENTS = [
    "INSERT INTO t VALUES ({i}, {n}) RETURNING id, _version",
    "INSERT INTO t VALUES ({i}, {n}), ({j}, {n}) ON CONFLICT DO NOTHING RETURNING id, _version",
    "INSERT INTO t VALUES ({i}, {n}) ON CONFLICT (id) DO UPDATE SET id = {j} RETURNING id, _version",
    "DELETE FROM t WHERE id = {i} RETURNING id, _version",
    "DELETE FROM t WHERE id = {i}; INSERT INTO t VALUES ({i}, {n}) RETURNING id, _version",
    "WITH gone AS (DELETE FROM t WHERE id = {i} RETURNING id) INSERT INTO t SELECT id, {n} FROM gone RETURNING id, _version",
    "UPDATE t SET n = {n} WHERE id = {i} RETURNING id, _version",
    "UPDATE t SET id = {j} WHERE id = {i} RETURNING id, _version",
    "UPDATE t SET id = same({j}) WHERE id = {i} RETURNING id, _version",
    "UPDATE t SET id = {i} + {j} - id WHERE id IN ({i}, {j}) RETURNING id, _version",
    "UPDATE t SET id = new FROM (VALUES ({i}, {j})) v (old, new) WHERE id = old RETURNING id, t._version",
    "INSERT INTO child VALUES ({i}) ON CONFLICT DO NOTHING RETURNING id, _version",
    "SELECT id, _version FROM t WHERE n = {n}",
    "SAVEPOINT s; DELETE FROM t WHERE id = {i}; ROLLBACK TO s; SELECT 1",
]
SCHEMA = """CREATE SCHEMA {0}; SET search_path = {0}, public; CREATE TABLE t (id int {1}, n int); CREATE INDEX ON t (n);
CREATE TABLE child (id int {1}); INSERT INTO t VALUES (1, 1), (2, 2)"""


def unordered(answer):
    return sorted(answer, key=str) if isinstance(answer, list) else answer


def feed(connection, table):
    changes = {}
    for position, *change in sql(
        connection, f"SELECT position, op, key, new_row FROM tidemark.changes('{table}', 'A', 0, 10000)"
    ):
        changes.setdefault(position, []).append(change)
    return [unordered(together) for together in changes.values()]


def first_difference():
    dice = random.Random(1)
    for _ in range(200):
        texts = dice.choices(STATEMENTS, k=dice.randint(1, 4))
        texts = [text.format(i=dice.randrange(7), j=dice.randrange(7), n=dice.randrange(3)) for text in texts]
        for text in ["BEGIN", *texts, "COMMIT", "SELECT id, n, _version FROM t", "SELECT id, _version FROM child"]:
            answers = [unordered(attempt(connection, text)) for connection in (declared, later)]
            if answers[0] != answers[1]:
                return texts, text, answers
    return next(
        (f"the feed of {it}" for it in ("t", "child") if feed(declared, f"declared.{it}") != feed(later, f"later.{it}")), None
    )


def keys_after(*steps):
    """The keys in the feed of a new table, from its start and from a cursor that precedes the last of `steps`."""
    connection = connect(sites["A"])
    sql(connection, "DROP TABLE IF EXISTS k; CREATE TABLE k (a int, b int); INSERT INTO k VALUES (1, 2)")
    for step in steps:
        cursor = sql(connection, "SELECT tidemark.feed_cursor('k', 'A')")[0][0]
        sql(connection, step)
    return [attempt(connection, f"SELECT key FROM tidemark.changes('k', 'A', {after}, 9)") for after in (0, f"'{cursor}'::text")]


with cluster("[sites]\nA = 1\n") as (_, sites):
    declared, later = connect(sites["A"]), connect(sites["A"])
    sql(later, "CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'")
    sql(declared, SCHEMA.format("declared", "PRIMARY KEY"))
    sql(later, SCHEMA.format("later", ""))
    sql(later, "ALTER TABLE t ADD PRIMARY KEY (id); ALTER TABLE child ADD PRIMARY KEY (id)")
    for connection in (declared, later):
        sql(connection, "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE")
    if difference := first_difference():
        verdict(True, f"the tables differ: {difference}")
    add, drop = "ALTER TABLE k ADD PRIMARY KEY (a)", "ALTER TABLE k DROP CONSTRAINT k_pkey"
    plain = keys_after(add)
    refused = [
        *keys_after("UPDATE k SET a = 3", add),
        *keys_after("DELETE FROM k", add),
        *keys_after(add, "DELETE FROM k", drop, "ALTER TABLE k ADD PRIMARY KEY (b)"),
        keys_after(add, drop)[1],
    ]
verdict(
    plain != [[({"a": 1},)], "55T04"] or refused != ["55T04"] * 7, f"across a change of key, feeds gave {plain} and {refused}"
)
