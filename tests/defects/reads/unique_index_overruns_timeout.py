#!/usr/bin/python3
"""A unique index that had run out of its statement_timeout held its error back until its provisional index had been added and cleared away (P50).

Those are two changes of the schema, and beside a slow site each takes seconds. The statement is timed against an endless query that
has the same timeout and begins at the same moment, so a busy machine slows both. The connection's next write must not meet the provisional index.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[settings]\norder = ["A", "B"]\n'


def timed(connection, text, results):
    began = time.monotonic()
    results[text] = attempt(connection, text), round(time.monotonic() - began, 1)


with cluster(TOML) as (folder, sites):
    maker, control = connect(sites["B"]), connect(sites["B"])
    tidemark(folder, "fault", "slow", "A", "380", check=True)
    time.sleep(1)
    seen = []
    for n in range(3):
        # It also waits for the last round's changes of the schema.
        sql(maker, "SET statement_timeout = 30000")
        if attempt(maker, f"CREATE TABLE t{n} (port text, id int, body text, PRIMARY KEY (port, id))") != -1:
            not_staged("the table was not made")
        index, endless, results = f"CREATE UNIQUE INDEX ON t{n} (port, body)", "SELECT count(*) FROM generate_series(1, 1000000000000)", {}
        [sql(connection, "SET statement_timeout = 1000") for connection in (maker, control)]
        threads = [threading.Thread(target=timed, args=(*it, results)) for it in [(maker, index), (control, endless)]]
        [each.start() for each in threads]
        [each.join() for each in threads]
        sql(maker, "SET statement_timeout = 0")
        duplicates = attempt(maker, f"INSERT INTO t{n} VALUES ('B', 1, 'same'), ('B', 2, 'same')")
        if results[index][0] == "57014":
            seen.append((round(results[index][1] - results[endless][1], 1), duplicates))
    if len(seen) < 3:
        not_staged(f"only {len(seen)} of the indexes ran out of time")
    is_late, is_left = all(excess > 0.7 for excess, _ in seen), all(answer == "55000" for _, answer in seen)
    verdict(is_late or is_left, f"(seconds more than the query, the next write's answer): {seen}")
