"""Under lock_timeout, a block gets 55P03 for a row that nobody holds against it, as when two take FOR SHARE or FOR KEY SHARE.

It is the same for a row that a ROLLBACK TO has released, and for one that another block's ORDER BY ... LIMIT 1 did not give.
PostgreSQL 15 grants each of these at once. Before lock_timeout bounded the line, each waited a second and then succeeded.

Class: promise
Promise: docs/hot-rows.md speaks of blocks "whose locks conflict as in PostgreSQL", and of waiting only if another "wants its rows".
docs/settings.md: lock_timeout bounds the wait "in the line of a FOR UPDATE". No page says that shares exclude each other.
Cause: crates/session/src/runner/queueing.rs, `queue`, turns any wait in a row's line into 55P03. The line (row_queues.rs) has no
strengths, outlasts a ROLLBACK TO, and also has rows that a query only may come to.
Right outcome: the second block gets its row. A wait that no conflicting lock causes may end, but without an error.
The control sets no lock_timeout.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROW = "SELECT id FROM berths WHERE id = {} FOR {}"
FIRST_FROM = "SELECT id FROM berths WHERE depth >= {} ORDER BY depth LIMIT 1 FOR UPDATE"
CASES = {
    "two shares": ([ROW.format(1, "SHARE")], ROW.format(1, "SHARE")),
    "two key shares": ([ROW.format(2, "KEY SHARE")], ROW.format(2, "KEY SHARE")),
    "after ROLLBACK TO": (["SAVEPOINT s", ROW.format(3, "UPDATE"), "ROLLBACK TO s"], ROW.format(3, "UPDATE")),
    "different rows": ([FIRST_FROM.format(4)], FIRST_FROM.format(5)),
}


def errors(lock_timeout):
    seen = {}
    for name, (first, second) in CASES.items():
        a, b = connect(sites["A"]), connect(sites["A"])
        sql(b, f"SET lock_timeout = {lock_timeout}")
        answers = [attempt(a, text) for text in ("BEGIN", *first)] + [attempt(b, text) for text in ("BEGIN", second, "COMMIT")]
        if codes := [it for it in (*answers, attempt(a, "COMMIT")) if isinstance(it, str)]:
            seen[name] = codes
    return seen


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE berths (id integer PRIMARY KEY, depth integer)")
    sql(connect(sites["A"]), "INSERT INTO berths SELECT id, id FROM generate_series(1, 9) id")
    if control := errors(0):
        not_staged(f"with no lock_timeout the errors were {control}")
    seen = errors(200)
verdict(bool(seen), f"under a lock_timeout of 200 ms the errors were {seen}")
