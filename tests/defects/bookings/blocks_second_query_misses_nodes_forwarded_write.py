"""After a forwarded write has been answered, a new block on another connection to the same node misses it in a report copy, if
any query came first in that block.

This is the pool that the promise is for: one request saves a row of a home table, and the next begins a block, sends `SELECT
1` or looks up its session, and then finds no such row. As the block's first query the same read waits, and finds it.

Class: promise
Promise: docs/forwarding.md: "The connection's next read sees the write, and waits for the copy if it must. [...] Other
connections to the same node wait too, unless they are in a block and read a real copy."
Cause: `must_see_forwarded_write` (crates/session/src/transaction/route.rs) goes by the node's last forwarded write only while
`!self.has_answered()`.
Right outcome: the read finds the row, as the control does, or gets `40001`.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[accepts_writes]
A = ["B"]
"""
ids = iter(range(100))


def save_and_read(first_query):
    user = next(ids)
    time.sleep(0.3)
    writer, reader = connect(sites["B"]), connect(sites["B"])
    sql(writer, f"INSERT INTO users VALUES ({user})")
    sql(reader, "BEGIN")
    if first_query:
        sql(reader, first_query)
    answer = attempt(reader, f"SELECT count(*) FROM users WHERE id = {user}")
    attempt(reader, "COMMIT")
    return answer if isinstance(answer, str) else answer[0][0]


with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE users (id int PRIMARY KEY)")
    time.sleep(1.5)
    control = [save_and_read(None) for _ in range(10)]
    if set(control) != {1}:
        not_staged(f"as the first query, the read found {control}")
    seen = [save_and_read("SELECT 1") for _ in range(20)]
    verdict(
        0 in seen,
        f"after SELECT 1, {seen.count(0)} of {len(seen)} blocks missed the write; as the first query, none of {len(control)}",
    )
