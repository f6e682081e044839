#!/usr/bin/python3
"""A sort, a GROUP BY, a window, an export or a cursor gets 54000 once its rows pass 256 MiB, though PostgreSQL answers them all.

This also runs EXPLAIN ANALYZE, whose times must not keep a block from committing.
"""

import hashlib
import io

from common import attempt, cluster, connect, sql, verdict

N = 400_000
ROWS = f"(SELECT i * 7919::bigint % {N} AS i, lpad(i::text, 800) AS pad FROM generate_series(1, {N}) i) t"
CASES = [
    (f"SELECT i, length(pad) FROM (SELECT * FROM {ROWS} ORDER BY i DESC OFFSET {N - 2}) s", [(1, 800), (0, 800)]),
    (f"SELECT count(*), sum(n) FROM (SELECT count(*) n FROM {ROWS} GROUP BY pad) g", [(N, N)]),
    (f"SELECT count(*) FROM (SELECT DISTINCT pad FROM {ROWS}) d", [(N,)]),
    (
        f"SELECT max(r), count(pad) FROM (SELECT pad, rank() OVER (PARTITION BY i % 100 ORDER BY i) r FROM {ROWS}) w",
        [(N // 100, N)],
    ),
]

with cluster("[sites]\nA = 1\n", "--memory", "1024") as (_, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '300s'; CREATE TABLE notes (id int PRIMARY KEY)")
    wrong = [(query, answer) for query, due in CASES if (answer := attempt(a, query)) != due]

    copied = io.BytesIO()
    a.cursor().copy_expert(f"COPY (SELECT lpad(i::text, 800) FROM generate_series(1, {N}) i) TO STDOUT", copied)
    due = hashlib.md5(b"".join(b"%800d\n" % i for i in range(1, N + 1))).digest()
    wrong += ["COPY"] * (hashlib.md5(copied.getvalue()).digest() != due)

    # The write makes COMMIT run them all again.
    sql(a, f"BEGIN; DECLARE c SCROLL CURSOR FOR SELECT i, lpad('', 800) FROM generate_series(1, {N}) i")
    for motion, due in [
        ("100", range(1, 101)),
        ("LAST", [N]),
        ("BACKWARD 100", range(N - 1, N - 101, -1)),
        ("ALL", range(N - 99, N + 1)),
    ]:
        wrong += [motion] * ([row[0] for row in sql(a, f"FETCH {motion} FROM c")] != list(due))
    plan = "\n".join(
        line for (line,) in sql(a, "EXPLAIN ANALYZE INSERT INTO notes SELECT i FROM generate_series(1, 5) i ORDER BY 1")
    )
    wrong += [plan] * (not all(words in plan for words in ["rows=5 loops=1", "Execution Time", "Waited For: no other port"]))
    sql(a, "COMMIT")
    wrong += ["INSERT"] * (sql(a, "SELECT count(*) FROM notes") != [(5,)])
    verdict(bool(wrong), f"{len(wrong)} are wrong: {wrong}")
