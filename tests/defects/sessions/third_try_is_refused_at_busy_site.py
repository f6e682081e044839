"""A long block that has lost twice takes the whole site for its third COMMIT, and gets 57014 for holding up writers of another table.

Promise: P21, and docs/transactions.md: the retry of a block that wrote wins by its third try.
Right outcome: it commits, as it did before 9989900c, and as it does after one loss.
"""

import threading
import time

from defaults import attempt, cluster, connect, sql, verdict


def work(size):
    return f"SELECT sum(length(md5(i::text))) FROM generate_series(1, {size}) i"


def timed(size):
    began = time.monotonic()
    sql(rival, work(size))
    return time.monotonic() - began


def keep_writing(connection, id):
    while not done.wait(0.03):
        attempt(connection, f"UPDATE tills SET n = n + 1 WHERE port = 'A' AND id = {id}")


def tries(losses):
    """A rival changes the block's row during its first `losses` tries, and never again."""
    connection, seen = connect(sites["A"]), []
    time.sleep(1.5)
    while len(seen) < 8 and seen[-1:] in ([], ["40001"]):
        sql(connection, "BEGIN"), sql(connection, "SELECT n FROM plan WHERE port = 'A'")
        if len(seen) < losses:
            sql(rival, "UPDATE plan SET n = n + 1 WHERE port = 'A'")
        answers = [attempt(connection, it) for it in (work(size), "UPDATE plan SET n = n + 1 WHERE port = 'A'", "COMMIT")]
        seen.append(next((it for it in answers if isinstance(it, str)), "committed"))
    return seen


with cluster("[sites]\nA = 1\n") as (_, sites):
    rival, done = connect(sites["A"]), threading.Event()
    sql(
        rival,
        "CREATE TABLE plan (port text PRIMARY KEY, n bigint) WITH (tidemark.owner_column = port); INSERT INTO plan VALUES ('A', 0)",
    )
    sql(rival, "CREATE TABLE tills (port text, id int, n bigint, PRIMARY KEY (port, id))")
    sql(rival, "INSERT INTO tills SELECT 'A', i, 0 FROM generate_series(0, 31) i")
    size = int(100000 * 0.12 / min(timed(100000) for _ in range(3)))
    threads = [threading.Thread(target=keep_writing, args=(connect(sites["A"]), id), daemon=True) for id in range(32)]
    [it.start() for it in threads]
    control, seen = ([tries(losses) for _ in range(4)] for losses in (1, 2))
    done.set(), [it.join() for it in threads]
verdict(any(it[-1] != "committed" for it in seen), f"after two losses: {seen}; after one: {control}")
