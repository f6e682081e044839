"""One advisory lock that a transaction takes 1,100 times gets `54000`, as a trigger's would for so many rows.

Class: promise
Promise: docs/hot-rows.md: "A session may hold 1,024".
Cause: `take_lock` in crates/session/src/locks.rs counted the times, and not the locks.
Right outcome: it holds one lock, which its commit releases. The 1,025th different one is still refused.
"""

from defaults import attempt, cluster, connect, sql, verdict


def errors(keys):
    sql(a, "BEGIN")
    answers = [attempt(a, f"SELECT pg_advisory_xact_lock({key})") for key in keys]
    return [answer for answer in answers if isinstance(answer, str)][:1]


def is_free():
    return sql(other, "SELECT pg_try_advisory_xact_lock(7)")[0][0]


with cluster("[sites]\nA = 1\n") as (_, sites):
    a, other = connect(sites["A"]), connect(sites["A"])
    seen = [errors([7] * 1100), is_free()]
    sql(a, "COMMIT")
    seen += [is_free(), errors([*range(1024), 7]), attempt(a, "SELECT pg_advisory_xact_lock(-1)")]
verdict(seen != [[], False, True, [], "54000"], seen)
