"""One query string gets 40001 if it has a PREPARE after a write.

Class: promise
Promise: docs/transactions.md: one query string is a transaction in one piece. "It never gets 40001."
Cause: crates/session/src/session/named.rs, prepare_named, calls execute_calls(Ending::StayOpen). That answers the earlier statements on a
snapshot, so the string becomes a block whose answers must hold at its commit, although its client has seen none.
Right outcome: every string commits, as it does with the PREPARE first.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TAKE, PREPARE = "UPDATE sailings SET free = free - 1 RETURNING free", "PREPARE look AS SELECT free FROM sailings"
# A statement is prepared unless one before it in its string fails.
STRINGS = [
    ("INSERT INTO sailings VALUES (1, 0); PREPARE one AS SELECT 1", "23505"),
    ("EXECUTE one", "26000"),
    ("INSERT INTO sailings VALUES (1, 0); PREPARE one AS SELECT * FROM missing", "23505"),
    ("INSERT INTO sailings VALUES (2, 0); PREPARE one AS SELECT 1; INSERT INTO sailings VALUES (1, 0)", "23505"),
    ("EXECUTE one", [(1,)]),
    ("CREATE TABLE made AS SELECT 2 AS n; PREPARE two AS SELECT n FROM made; EXECUTE two", [(2,)]),
    ("CREATE TEMP TABLE own AS SELECT 3 AS n; PREPARE three AS SELECT n FROM own; EXECUTE three", [(3,)]),
    ("BEGIN; SAVEPOINT s; INSERT INTO sailings VALUES (1, 0); PREPARE four AS SELECT 4", "23505"),
    ("ROLLBACK TO s; EXECUTE four", "26000"),
]


def errors(site, text):
    def send(_):
        connection = connect(site)
        answers = [(attempt(connection, text), sql(connection, "DEALLOCATE ALL"))[0] for _ in range(100)]
        return Counter(answer for answer in answers if isinstance(answer, str))

    with ThreadPoolExecutor(4) as threads:
        return dict(sum(threads.map(send, range(4)), Counter()))


with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(
        connect(sites["A"]), "CREATE TABLE sailings (id integer PRIMARY KEY, free integer); INSERT INTO sailings VALUES (1, 1000)"
    )
    control = errors(sites["A"], f"{PREPARE}; {TAKE}; EXECUTE look")
    seen = errors(sites["A"], f"{TAKE}; {PREPARE}; EXECUTE look")
    a = connect(sites["A"])
    unlike = [f"{text}: {answer}" for text, wanted in STRINGS if (answer := attempt(a, text)) != wanted]
if control:
    not_staged(f"with the PREPARE first, the errors were {control}")
verdict(bool(seen or unlike), f"400 strings had the errors {seen}, and none with the PREPARE first. Unlike PostgreSQL: {unlike}")
