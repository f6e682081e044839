#!/usr/bin/python3
"""When another table takes a table's name, a consumer of the change feed that goes on from its last change on a new connection misses changes, and gets no error.

Correct: the consumer's replica equals the table, or it gets 55T04 (P30). A new consumer still counts 1, 2, 3 from 0 (P29).
The script crashes if docs/sql.md's way to notice it, by the table's OID, does not work.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

FILL = "CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} SELECT generate_series({1}, {2})"
REPLACEMENTS = {
    "remade": "DROP TABLE remade.t; " + FILL.format("remade.t", 101, 115),
    "swapped": FILL.format("swapped.new", 101, 115) + "; DROP TABLE swapped.t; ALTER TABLE swapped.new RENAME TO t",
    "set_aside": "ALTER TABLE set_aside.t RENAME TO old; " + FILL.format("set_aside.t", 101, 115),
    "new_schema": "DROP SCHEMA new_schema CASCADE; CREATE SCHEMA new_schema; " + FILL.format("new_schema.t", 101, 115),
}


def run(text):
    answer = attempt(a, text)
    if answer in ("40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"{text} got {answer}")
    assert not isinstance(answer, str) or answer == "55T04", (text, answer)
    return answer


def follow(table, last):
    """The table's OID, and the numbers and ids of its changes."""
    rows = run(f"""SELECT t.oid, c.seq, c.key FROM (SELECT to_regclass('{table}')::oid AS oid) t
                   LEFT JOIN tidemark.changes('{table}', 'A', '{last}', 100) c ON true ORDER BY c.seq""")
    return (None, rows) if rows == "55T04" else (rows[0][0], [(seq, key["id"]) for _, seq, key in rows if seq])


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a, wrong = connect(sites["A"]), []
    sql(a, "SET statement_timeout = '120s'")
    for schema, replacement in REPLACEMENTS.items():
        table = f"{schema}.t"
        run(f"CREATE SCHEMA {schema}; " + FILL.format(table, 1, 10))
        oid, seen = follow(table, 0)
        [(cursor,)] = run(f"SELECT tidemark.feed_cursor('{table}', 'A')")
        assert follow(table, cursor) == (oid, [])
        run(replacement)
        a = connect(sites["A"])
        sql(a, "SET statement_timeout = '120s'; SET tidemark.max_lag = 0")
        new_oid, more = follow(table, cursor)
        assert new_oid != oid
        if [seq for seq, _ in follow(table, 0)[1]] != list(range(1, 16)):
            wrong.append(f"{schema}: a new consumer does not count from 1")
        if more != "55T04":
            replica, rows = {id for _, id in seen + more}, {id for id, in run(f"SELECT id FROM {table}")}
            if replica != rows:
                wrong.append(f"{schema}: the consumer lacks {len(rows - replica)} rows and keeps {len(replica - rows)} that are gone")
    verdict(bool(wrong), "; ".join(wrong) or "every consumer is right, or was told")
