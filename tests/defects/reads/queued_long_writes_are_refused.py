#!/usr/bin/python3
"""Of many writes that each compute for under a second from a hot row, and arrive together, most got 57014.

The site gives such runs a fifth of its time, and each waited for 15 s at most (crates/core/src/leader/long.rs).
Promise: P131. Correct: all of them commit. The promise is void if the machine is so busy that a run takes a second, at any time.
"""
import threading, time
from collections import Counter
from common import attempt, cluster, connect, not_staged, sql, verdict

WRITERS, SECONDS = 24, 0.3

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, writers, answers = connect(sites["A"]), [connect(sites["A"]) for _ in range(WRITERS)], []
    sql(a, "SET statement_timeout = '60s'; CREATE TABLE hot (port text, id int, n bigint, PRIMARY KEY (port, id)); INSERT INTO hot VALUES ('A', 0, 0)")
    work = lambda size: f"SELECT sum(length(md5((n + g)::text))) FROM hot, generate_series(1, {size}) g WHERE port = 'A' AND id = 0"

    def timed(size):
        began = time.monotonic()
        sql(a, work(size))
        return time.monotonic() - began

    size = int(100000 * SECONDS / min(timed(100000) for _ in range(3)))
    sent_at, refused_after = time.monotonic(), []

    def write(n):
        answers.append(answer := attempt(writers[n], f"INSERT INTO hot VALUES ('A', {n + 1}, ({work(size)}))"))
        if answer == "57014":
            refused_after.append(time.monotonic() - sent_at)

    threads = [threading.Thread(target=write, args=(n,)) for n in range(WRITERS)]
    for thread in threads:
        thread.start()
    slowest = 0
    while any(thread.is_alive() for thread in threads):
        # It waits for as long as a run has the site to itself.
        began = time.monotonic()
        attempt(a, "UPDATE hot SET n = n + 1 WHERE port = 'A' AND id = 0")
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.01)
    if set(answers) != {1} and max(slowest, timed(size)) > 0.9:
        not_staged("the machine has become so slow that each computes for about a second")
    # Four first runs share the processors, and no client can time them. The simulator's long_writes.rs shows that none is refused early.
    if set(answers) == {1, "57014"} and max(refused_after) < 15:
        not_staged(f"{len(refused_after)} were refused before they could have queued for 15 s, as are those whose first two runs take over a second")
    verdict(set(answers) != {1}, f"the answers, and how often each came: {dict(Counter(answers))}")
