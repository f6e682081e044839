#!/usr/bin/python3
"""Of many writes that each compute for under a second from a hot row, and arrive together, most got 57014.

The site gives such runs a fifth of its time, and each waited for 15 s at most (crates/core/src/leader/long.rs).
Promise: P131. Correct: all of them commit. The promise is void if the machine is so busy that a run takes a second even for its share of
the processors. No client can time the runs, so the node logs them. A refusal is a defect, however early it comes, unless that log shows such a run.
"""
import os, re, threading, time
from collections import Counter
from pathlib import Path
from common import attempt, cluster, connect, not_staged, sql, verdict

WRITERS, SECONDS = 24, 0.3
os.environ["RUST_LOG"] = "info,tidemark_core::leader::commit::long=debug"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, writers, answers = connect(sites["A"]), [connect(sites["A"]) for _ in range(WRITERS)], []
    sql(a, "SET statement_timeout = '60s'; CREATE TABLE hot (port text, id int, n bigint, PRIMARY KEY (port, id)); INSERT INTO hot VALUES ('A', 0, 0)")
    work = lambda size: f"SELECT sum(length(md5((n + g)::text))) FROM hot, generate_series(1, {size}) g WHERE port = 'A' AND id = 0"

    def timed(size):
        began = time.monotonic()
        sql(a, work(size))
        return time.monotonic() - began

    size = int(100000 * SECONDS / min(timed(100000) for _ in range(3)))
    write = lambda n: answers.append(attempt(writers[n], f"INSERT INTO hot VALUES ('A', {n + 1}, ({work(size)}))"))
    threads = [threading.Thread(target=write, args=(n,)) for n in range(WRITERS)]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        attempt(a, "UPDATE hot SET n = n + 1 WHERE port = 'A' AND id = 0")
        time.sleep(0.01)
    # A run that the node has given up on is logged only once it has stopped.
    timed(size)
    logs = "".join(path.read_text() for path in Path(folder, "logs").glob("*.log"))
    runs = re.findall(r"millis=(\d+) computed_millis=(\d+) crowd=(\d+) has_site=(\w+)", logs)
    is_slow = lambda millis, computed, crowd, has_site: int(computed) >= 1000 or int(millis) >= 1000 * (1 if has_site == "true" else int(crowd))
    slowest = max((int(run[0]) for run in runs), default=0)
    seen = f"the answers, and how often each came: {dict(Counter(answers))}; the slowest run took {slowest} ms"
    if "57014" in answers and set(answers) <= {1, "57014"} and any(is_slow(*run) for run in runs):
        not_staged(seen)
    verdict(set(answers) != {1}, seen)
