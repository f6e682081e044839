"""A small block that catches an error under a savepoint, as an ORM's get-or-create does, never gets a turn, and loses for ever.

Promise: P21, and docs/transactions.md: "If the block wrote, its retry wins".
Cause: `Retries::conclude` takes the caught error for the block's end, so the later 40001 leaves no hint.
Right outcome: it commits by its third try, as it does with no error.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ids = itertools.count(1)


def keep_writing():
    while not done.wait(0.002):
        attempt(writer, "UPDATE hot SET n = n + 1 WHERE port = 'A'")


def tries(customer):
    connection, id = connect(sites["A"]), next(ids)
    for count in range(1, 13):  # noqa: B007
        sql(connection, "BEGIN"), sql(connection, "SAVEPOINT s")
        assert attempt(connection, f"INSERT INTO customers VALUES ('A', '{customer}', {id})") in (1, "23505")
        sql(connection, "ROLLBACK TO s"), sql(connection, "SELECT n FROM hot WHERE port = 'A'"), time.sleep(0.02)
        if "40001" not in [attempt(connection, it) for it in ("UPDATE hot SET n = n + 1 WHERE port = 'A'", "COMMIT")]:
            break
    return count


with cluster("[sites]\nA = 1\n") as (_, sites):
    writer, done = connect(sites["A"]), threading.Event()
    sql(writer, "CREATE TABLE customers (port text, name text, n int, PRIMARY KEY (port, name))")
    sql(writer, "CREATE TABLE hot (port text PRIMARY KEY, n bigint) WITH (tidemark.owner_column = port)")
    sql(writer, "INSERT INTO hot VALUES ('A', 0); INSERT INTO customers VALUES ('A', 'known')")
    alone = tries("known")
    (thread := threading.Thread(target=keep_writing, daemon=True)).start()
    control, seen = ([tries(customer) for _ in range(4)] for customer in ("new", "known"))
    done.set(), thread.join()
max(control) <= 3 or not_staged(f"the control lost too: {control}")
verdict(max(seen) > 3, f"the tries, up to 12, with a caught 23505: {seen}; with no error: {control}; with no rival: {alone}")
