"""A timeout or refusal under a savepoint makes a block forget `tidemark.await_standby`.

If the setting is turned off later in the block, its earlier write is answered without the standby, and is lost with the port. If it stays on, which is
plain use, every later statement and the COMMIT get 25001 ("must be turned on before the transaction's first query"), with no fault at all.

Severity: loss
Promise: C148 (answered only once the standby has it), C99 (savepoints work as in PostgreSQL); journal/bugs/reset_after_write_skips_standby.md.
Cause: `update_spare` (crates/session/src/transaction/nested.rs:71) copies only `demands.read`, and not `awaits_standby` or `may_hold_writes`.
Control: the same blocks with a division by zero in place of the timeout, which does not use the spare.
"""

import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, verdict

TIMEOUT, ERROR = "SET LOCAL statement_timeout = 20; SELECT count(*) FROM generate_series(1, 100000000)", "SELECT 1 / 0"


def commit(site, n, failing, *more):
    connection = connect(site)
    start = "BEGIN", "SET LOCAL tidemark.await_standby = on", f"INSERT INTO sales VALUES ('A', {n})"
    return [attempt(connection, it) for it in (*start, "SAVEPOINT a", failing, "ROLLBACK TO a", *more, "COMMIT")][-1]


with cluster(
    '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[standby]\nA = "B"\n', "--memory", "256"
) as (folder, sites):
    a = sites["A"]
    patiently(a, "CREATE TABLE sales (port text, n int, PRIMARY KEY (port, n))")
    calm_control, calm = commit(a, 1, ERROR), commit(a, 2, TIMEOUT)
    fault(folder, "partition", "A", "rest"), time.sleep(2)
    control, answer = (commit(a, n, it, "SET LOCAL tidemark.await_standby = off") for n, it in ((3, ERROR), (4, TIMEOUT)))
    (calm_control, control) == (-1, "40003") or not_staged(f"the controls got {calm_control} and {control}")
    fault(folder, "kill", "A"), fault(folder, "heal"), take_over(folder, "A", "B")
    kept = patiently(sites["B"], "SELECT n FROM sales WHERE port = 'A'")
    is_lost = answer == -1 and (4,) not in kept
    verdict(
        is_lost or calm != -1,
        f"sale 4 was acknowledged: {answer == -1}, and the heir has {kept}; with no fault and no reset, COMMIT gives {calm}",
    )
