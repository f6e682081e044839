#!/usr/bin/python3
"""A request that is over its role's quota of kept answers has no effect. Small ones, repeats and other roles go on.

Promises: a limit gives a clean error (P99), and a repeat gets the first answer (P74).
"""
import time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0);
CREATE USER till PASSWORD 'p'; CREATE USER desk PASSWORD 'p'; GRANT SELECT, UPDATE ON t TO till, desk"""
LARGE = 4_000_000


def send(connection, id, size):
    deadline = time.monotonic() + 120
    text = f"SET tidemark.request_id = '{id}'; UPDATE t SET n = n + 1 RETURNING n, repeat(' ', {size})"
    while (answer := attempt(connection, text)) in ("40003", "53200", "53T01", "55T01", "57014") and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer[0][0] if isinstance(answer, list) else answer


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, SCHEMA)
    till, desk = (connect(sites["A"], user=name, password="p") for name in ("till", "desk"))
    day = sql(admin, "SELECT current_date")
    kept = next((n for n in range(40) if send(till, n, LARGE) != n + 1), 40)
    told = [send(till, kept, LARGE), send(till, 0, LARGE), send(till, kept, 10), send(desk, 0, LARGE), send(admin, 0, LARGE)]
    is_right = kept == 16 and told == ["54000", 1, 17, 18, 19]
    if not is_right and day != sql(admin, "SELECT current_date"):
        not_staged("the day has changed")
    verdict(not is_right, f"{kept} large answers were kept, and then came {told}")
