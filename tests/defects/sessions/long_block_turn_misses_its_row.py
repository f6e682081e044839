"""The turn of a long or large block misses a hot row that the block writes, so it loses for ever.

Promise: P21, and docs/transactions.md: "That turn covers the rows that the block writes".
Right outcome: each commits by its third try, as the controls do.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

READ, WRITE = "SELECT n AS n{id} FROM hot WHERE port = 'A'", "UPDATE hot SET m = m + 1 WHERE port = 'A'"
COMPUTE = "SELECT sum(i) FROM generate_series(1, 40000) i"
ids = itertools.count(1)


def lines(count):
    return f"INSERT INTO lines SELECT 'A', {{id}} * 100000 + i FROM generate_series(1, {count}) i"


CONTROLS = {"50 lines": [READ, COMPUTE, lines(50), WRITE], "FOR UPDATE": [READ + " FOR UPDATE", lines(3000), WRITE]}
BLOCKS = {
    "70 lines": [READ, COMPUTE, lines(70), WRITE],
    "3000 lines": [READ, WRITE, lines(3000)],
    "write sent with COMMIT": [READ, COMPUTE, WRITE + "; COMMIT"],
}


def keep_writing():
    while not done.wait(0.002):
        attempt(writer, "UPDATE hot SET n = n + 1 WHERE port = 'A'")


def tries(first, *rest):
    connection, id = connect(sites["A"]), next(ids)
    for count in range(1, 9):  # noqa: B007
        sql(connection, "BEGIN"), sql(connection, first.format(id=id)), time.sleep(0.04)
        if not any([isinstance(attempt(connection, it.format(id=id)), str) for it in (*rest, "COMMIT")]):
            break
    return count


with cluster("[sites]\nA = 1\n") as (_, sites):
    writer, done = connect(sites["A"]), threading.Event()
    sql(writer, "CREATE TABLE lines (port text, id bigint, note text, PRIMARY KEY (port, id))")
    sql(
        writer,
        "CREATE TABLE hot (port text PRIMARY KEY, n bigint, m bigint) WITH (tidemark.owner_column = port); INSERT INTO hot VALUES ('A', 0, 0)",
    )
    (thread := threading.Thread(target=keep_writing, daemon=True)).start()
    control, seen = ({name: [tries(*it) for _ in range(3)] for name, it in kind.items()} for kind in (CONTROLS, BLOCKS))
    done.set(), thread.join()
max(map(max, control.values())) <= 3 or not_staged(f"the controls lost too: {control}")
verdict(max(map(max, seen.values())) > 3, f"the tries, up to 8: {seen}; of the controls: {control}")
