"""A consumer whose saved cursor is NULL is told for ever that nothing has changed.

Class: wrong
Promise: docs/change-feed.md: `after` is a cursor or 0, and "anything else gets `22023`".
Cause: the function was strict, so a NULL gave no rows before the place was checked.
Right outcome: 22023 for a NULL in any argument.
"""

from defaults import attempt, cluster, connect, sql, verdict

CALLS = ["'t', 'A', NULL, 9", "'t', 'A', (SELECT place FROM saved), 9", "'t', 'A', 0, NULL", "'t', NULL, 0, 9", "NULL, 'A', 0, 9"]

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE t (port text, id integer, PRIMARY KEY (port, id)); CREATE TABLE saved (place text)")
    sql(a, "INSERT INTO t VALUES ('A', 1)")
    assert sql(a, "SELECT op FROM tidemark.changes('t', 'A', 0, 9)") == [("insert",)]
    seen = {call: attempt(a, f"SELECT op FROM tidemark.changes({call})") for call in CALLS}
verdict(any(it != "22023" for it in seen.values()), f"the calls gave {seen}")
