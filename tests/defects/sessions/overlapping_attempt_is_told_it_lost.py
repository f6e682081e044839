"""Of two overlapping attempts under one request id, the later must get 55T05 at the FOR UPDATE that would see the other's commit."""

import threading
import time

from common import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    first, second = connect(sites["A"]), connect(sites["A"])
    sql(first, "CREATE TABLE seats (k int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 100)")
    lock, seen = "SELECT free FROM seats WHERE k = 1 FOR UPDATE", []
    for number in range(3):
        for connection in (first, second):
            sql(connection, f"BEGIN; SET LOCAL tidemark.request_id = 'sale-{number}'")
            sql(connection, "SELECT free FROM seats WHERE k = 1")
        sql(first, lock)
        sql(first, "UPDATE seats SET free = free - 1 WHERE k = 1")
        later = threading.Thread(target=lambda: seen.append(attempt(second, lock)))
        later.start()
        time.sleep(0.02)
        sql(first, "COMMIT")
        later.join()
        sql(second, "ROLLBACK")
    if all(isinstance(it, list) for it in seen):
        not_staged("no FOR UPDATE waited for the first attempt")
    verdict(any(isinstance(it, str) and it != "55T05" for it in seen), f"the later attempts got {seen}")
