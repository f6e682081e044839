#!/usr/bin/python3
"""One role's prepared statements take so much of the memory for messages that another role's large statement is refused.

Correct: that statement is answered, as it was before.
"""

from common import attempt, cluster, connect, failed, sql, verdict


def select(size):
    return f"SELECT length('{'x' * size}')"


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    users, patient = ("hog", "desk"), "-c statement_timeout=120s"
    sql(connect(sites["A"], options=patient), "; ".join(f"CREATE USER {it} PASSWORD 'x' IN ROLE tidemark_writer" for it in users))

    def log_in(user):
        return connect(sites["A"], user=user, password="x", options=patient)

    if (before := attempt(log_in("desk"), select(20 << 20))) != [(20 << 20,)]:
        failed(f"by itself the statement gave {before}")
    hog = log_in("hog")
    for number in range(400):
        if attempt(hog, f"PREPARE p{number} AS {select(1 << 20)}") != -1:
            break
    if (small := attempt(log_in("desk"), select(1 << 20))) != [(1 << 20,)]:
        failed(f"a statement of 1 MiB gave {small}")
    after = attempt(log_in("desk"), select(20 << 20))
    verdict(after != before, f"beside {number} prepared statements of 1 MiB, another role's statement of 20 MiB gave {after}")
