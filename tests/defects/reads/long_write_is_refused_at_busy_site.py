#!/usr/bin/python3
"""P131: a write that computes for under a second from a row that 16 or more clients keep changing gets 57014.

Cause: it must hold their writes up to commit, and is refused for that (crates/core/src/leader/commit/scheduler/hostages.rs).
Correct: it commits, as it does under `tidemark.hold_writes`.
"""

import threading
import time

from common import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, done = connect(sites["A"]), threading.Event()
    sql(a, "CREATE TABLE hot (port text, id int, n bigint, PRIMARY KEY (port, id)); INSERT INTO hot VALUES ('A', 0, 0)")

    def work(size):
        return f"SELECT sum(length(md5((n + g)::text))) FROM hot, generate_series(1, {size}) g WHERE port = 'A' AND id = 0"

    def timed(size):
        began = time.monotonic()
        sql(a, work(size))
        return time.monotonic() - began

    def keep_writing(connection):
        while not done.wait(0.01):
            attempt(connection, "UPDATE hot SET n = n + 1 WHERE port = 'A' AND id = 0")

    size = int(100000 * 0.4 / min(timed(100000) for _ in range(3)))
    threads = [threading.Thread(target=keep_writing, args=(connect(sites["A"]),)) for _ in range(32)]
    for thread in threads:
        thread.start()
    answers = [attempt(a, f"INSERT INTO hot VALUES ('A', {id}, ({work(size)}))") for id in range(1, 6)]
    done.set()
    for thread in threads:
        thread.join()
    verdict(set(answers) != {1}, f"the answers: {answers}")
