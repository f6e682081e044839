"""With no fault, a request that has never run is told "this request has run at site A ... It committed there", at every try.

A has used the same id for quite another request, of 2,000 statements, one of which wrote a group's row. B's request only reads that row.

Severity: wrong answer (a write that never ran is reported as committed, and cannot run under its id for 24 hours). New since 56c55a9a.
Promise: C128 and C132 (ids hold at their site; only a commit uses one up); journal/bugs/early_repeat_at_heir_doubles_group_write.md
("Another request under the same id still runs").
Cause: a receipt has an empty record if the id's header times the number of parts passes 64 KiB (crates/core/src/run/receipts.rs:119-120),
and `look_elsewhere` takes an empty record for the same request (crates/executor/src/request_id.rs:433, `used.record.is_empty() ||`).
Control: the same with 10 statements at A.
"""

import psycopg2
from _takeover import patiently
from defaults import cluster, connect, not_staged, sql, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n') as (folder, sites):
    patiently(sites["A"], "CREATE TABLE t (port text, n int, v int, PRIMARY KEY (port, n))")
    patiently(sites["A"], "INSERT INTO t VALUES ('G', 0, 100)")
    seen = {}
    for count in 10, 2000:
        name = f"SET statement_timeout = '20s'; SET tidemark.request_id = 'nightly-{count}';"
        inserts = "".join(f"INSERT INTO t VALUES ('A', {count + n}, 0);" for n in range(count))
        patiently(sites["A"], name + inserts + "UPDATE t SET v = v - 1 WHERE port = 'G'") == 1 or not_staged("A's request failed")
        try:
            seen[count] = sql(connect(sites["B"]), name + f"INSERT INTO t SELECT 'B', {count}, v FROM t WHERE port = 'G'")
        except psycopg2.Error as error:
            seen[count] = f"{error.pgcode} {error.diag.message_primary}: {error.diag.message_detail}"
    seen[10] == 1 or not_staged(f"the control got {seen[10]}")
    verdict(seen[2000] != 1, f"B's own request gets {seen[2000]}")
