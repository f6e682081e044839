"""A field of a temporary table's row gets 0A000 if the statement calls any function of the user's, though it has no other `record`.

Class: promise
Promise: docs/reports.md: a temporary table "can be written, read, indexed". docs/known-issues.md excepts only a statement that "has a
`record` from elsewhere too". These have none, and d35c3701 answers them.
Cause: `note_records` in crates/sql/src/compile/row_value.rs takes every call that gives a `record`, even of a built-in, for a foreign
one once `unit.callees` has anything. A recursive query's column counts as foreign too (crates/sql/src/compile/with.rs).
Right outcome: the rows that a lasting table gives, as in PostgreSQL 15.
The controls are a lasting table, and the first query with no function.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

BEST = "SELECT (ranked[1]).id FROM (SELECT array_agg(t ORDER BY {1}) AS ranked FROM {0} t) s"
QUERIES = {
    "function": BEST.replace("{1}", "taxed(rate)"),
    "recursive": "WITH RECURSIVE r (w, n) AS (SELECT t, 1 FROM {0} t UNION ALL SELECT w, n + 1 FROM r WHERE n < 2) SELECT (w).id FROM r",
    "unnested": "SELECT (unnest(every)).* FROM (SELECT array_agg(t) AS every FROM {0} t) s",
}


def answers(kind, table):
    sql(connection, f"CREATE {kind} TABLE {table} (id int PRIMARY KEY, rate int); INSERT INTO {table} VALUES (1, 10)")
    return {name: attempt(connection, query.format(table)) for name, query in QUERIES.items()}


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE FUNCTION taxed(rate int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN rate + 1; END $$")
    control, seen = answers("", "rates"), answers("TEMP", "draft")
    plain = attempt(connection, BEST.format("draft", "rate + 1"))
if plain != [(1,)] or any(isinstance(it, str) for it in control.values()):
    not_staged(f"the controls gave {control} and {plain}")
verdict(seen != control, f"a temporary table gave {seen}")
