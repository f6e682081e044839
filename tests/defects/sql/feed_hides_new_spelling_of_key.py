"""A consumer that goes by the text of `key` has other rows than the table, after a key has been given an equal value.

Class: wrong
Promise: docs/change-feed.md: a consumer that keeps a cursor "gets every change after it, or 55T04".
Cause: equal values are one stored key.
Right outcome: the table's keys, or 55T04 just if a transaction has left a key in another spelling.
"""

from defaults import attempt, cluster, connect, sql, verdict

RESPELL = "UPDATE t SET k = 1.500 WHERE k = 1.5"
CASES = {
    "UPDATE t SET n = 1": "same",
    "UPDATE t SET k = k + 10": "same",
    "DELETE FROM t USING (VALUES (1.5)) AS gone (k) WHERE t.k = gone.k": "same",
    "DELETE FROM t; INSERT INTO t VALUES (1.50)": "same",
    "INSERT INTO t VALUES (1.5) ON CONFLICT (k) DO UPDATE SET n = 2": "same",
    f"{RESPELL}; DELETE FROM t": "same",
    f"{RESPELL}; UPDATE t SET k = 1.50 WHERE k = 1.5": "same",
    f"BEGIN; UPDATE t SET n = 1; SAVEPOINT a; {RESPELL}; ROLLBACK TO a; COMMIT": "same",
    "INSERT INTO t VALUES (7.0); UPDATE t SET k = 7.00 WHERE k = 7": "same",
    f"{RESPELL}; UPDATE t SET n = 1": "55T04",
    "DELETE FROM t; INSERT INTO t VALUES (1.5)": "55T04",
}
LARGE = {"DELETE FROM t": "same", "UPDATE t SET k = k * 1.0": "55T04"}

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE t (k numeric PRIMARY KEY, n int)")

    def followed(text, rows):
        sql(a, "DELETE FROM t")
        sql(a, f"INSERT INTO t SELECT n + 0.50 FROM generate_series(1, {rows}) AS n")
        [(cursor,)], keys = sql(a, "SELECT tidemark.feed_cursor('t', 'A')"), set(sql(a, "SELECT k::text FROM t"))
        sql(a, text)
        changes = attempt(a, f"SELECT op, key ->> 'k' FROM tidemark.changes('t', 'A', '{cursor}'::text, 100000)")
        if isinstance(changes, str):
            return changes
        for operation, key in changes:
            (keys.discard if operation == "delete" else keys.add)((key,))
        return "same" if keys == set(sql(a, "SELECT k::text FROM t")) else "other rows"

    sizes = [(CASES, 2), (LARGE, 20000)]
    wrong = {text: got for cases, rows in sizes for text, right in cases.items() if (got := followed(text, rows)) != right}
verdict(bool(wrong), f"the wrong outcomes: {wrong}")
