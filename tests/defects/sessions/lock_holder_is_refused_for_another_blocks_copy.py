"""While another port is cut off, the holder of an advisory lock gets 55T02 for a READ ONLY block that reads only its own site's row.

Another connection's READ ONLY block, whose first statement has the same shape, has just met the stalled copy and got 40001.

Severity: a wrong refusal, after a wait of 2 s. No row is wrong. It came with e43be56c.
Promise: docs/guarantees.md, "A read, anywhere: it is answered". docs/hot-rows.md excepts only "a read of a copy that has stalled", and
docs/transactions.md says that a failure sends back no block that has `tidemark.after`, which is what a lock now amounts to.
Cause: `Runner::execute` (crates/session/src/runner.rs:121) calls `retries.begin` before `stay_after` (line 124). So `reader_kind`
(transaction/mod.rs:324) finds no demand, and the block is given the other's `Remedy::OlderPrefix`. That moves it below its lock, and it waits.
Smallest fix: call `stay_after` first.
Right outcome: the read is answered, as in the controls, which lack the lock or the other's failure.
"""

import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

OWN = "SELECT balance FROM accounts WHERE port = 'A'"


def read(has_lock, follows_failure):
    holder, other = connect(a), connect(a)
    sql(holder, "UPDATE accounts SET balance = balance + 1 WHERE port = 'A'")
    if follows_failure:
        sql(other, "BEGIN READ ONLY"), sql(other, OWN)
        (code := attempt(other, "SELECT rate FROM rates WHERE port = 'B'")) == "40001" or not_staged(
            f"the other block got {code}"
        )
        sql(other, "ROLLBACK")
    has_lock and sql(holder, "SELECT pg_advisory_lock(1)")
    sql(holder, "BEGIN READ ONLY")
    answer = attempt(holder, OWN)
    sql(holder, "ROLLBACK"), sql(holder, "SELECT pg_advisory_unlock_all()")
    return answer if isinstance(answer, str) else "answered"


with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.rates]\nB = ["A"]\n', "--memory", "256") as (folder, sites):
    a = sites["A"]
    patiently(
        a, "CREATE TABLE rates (port text PRIMARY KEY, rate int); CREATE TABLE accounts (port text PRIMARY KEY, balance int)"
    )
    patiently(a, "INSERT INTO accounts VALUES ('A', 0)"), patiently(sites["B"], "INSERT INTO rates VALUES ('B', 1)")
    time.sleep(1), fault(folder, "partition", "A", "B"), time.sleep(3)
    (controls := [read(True, False), read(False, True)]) == ["answered"] * 2 or not_staged(f"the controls got {controls}")
    verdict((seen := read(True, True)) != "answered", f"the lock's holder read its own site's row: {seen}")
