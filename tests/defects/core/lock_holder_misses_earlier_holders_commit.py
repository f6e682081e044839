"""While another port is cut off, the holder of an advisory lock reads its own site's row from before the earlier holders' commits. Updates are lost.

Each client takes the lock, reads a balance together with another port's rate, writes the balance back, and unlocks. The read moves back to where the
stalled copy ends. It has only a WARNING, which drivers do not raise.

Severity: wrong answer (and so acknowledged updates that the lock should have protected are overwritten)
Promise: C120, P137, docs/hot-rows.md ("Once you have a lock you see all that its earlier holders committed"), with no exception.
Cause: a lock only raises the position that reads start from (`restart_from`, crates/session/src/transaction/states.rs:466), which gives way to a
stalled copy. `Confirming` and `Validating` (lines 252 and 516) set `freshness.after`, which does not. A session that holds a lock needs that too.
Control: the same with no cut. 55T02 would be right in the cut.
"""

import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

READ = "SELECT balance + (SELECT rate FROM rates WHERE port = 'B') FROM accounts WHERE port = 'A'"


def add_under_lock(site):
    """How many of three clients have added 1, and by how much the balance has risen."""
    done = 0
    patiently(site, "UPDATE accounts SET balance = 0 WHERE port = 'A' AND balance <> 0")
    for _ in range(3):
        sql(connection := connect(site), "SELECT pg_advisory_lock(1)")
        if isinstance(read := attempt(connection, READ), list):
            done += sql(connection, f"UPDATE accounts SET balance = {read[0][0]} WHERE port = 'A'")
        sql(connection, "SELECT pg_advisory_unlock(1)")
    return done, sql(connection, "SELECT balance FROM accounts WHERE port = 'A'")[0][0]


with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.rates]\nB = ["A"]\n') as (folder, sites):
    a = sites["A"]
    patiently(
        a,
        "CREATE TABLE rates (port text PRIMARY KEY, rate int) WITH (tidemark.owner_column = port); CREATE TABLE accounts (port text PRIMARY KEY, balance int) WITH (tidemark.owner_column = port)",
    )
    patiently(a, "INSERT INTO accounts VALUES ('A', 0)"), patiently(sites["B"], "INSERT INTO rates VALUES ('B', 1)")
    (control := add_under_lock(a)) == (3, 3) or not_staged(f"the control got {control}")
    patiently(a, "UPDATE accounts SET balance = 0 WHERE port = 'A'")
    time.sleep(1), fault(folder, "partition", "A", "B"), time.sleep(3)
    done, balance = add_under_lock(a)
    verdict(done != balance, f"{done} holders of the lock each added 1, and the balance rose by {balance}")
