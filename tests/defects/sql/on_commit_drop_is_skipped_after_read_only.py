"""If a block turns read-only after it has filled a temporary table, COMMIT skips ON COMMIT DROP and DELETE ROWS, so the
connection's next transaction sees the rows.

Class: wrong
Promise: docs/reports.md: temporary tables "also with AS and ON COMMIT" "mean what they do in PostgreSQL 15", and "Behind a
pooler in transaction mode, use ON COMMIT DROP." Behind one, the next client gets this client's table in place of any real
table of that name.
Cause: crates/executor/src/executor.rs, `replay`, runs `end_transaction` only if the program's last call is not `read_only`.
That is meant for a block that has written nothing, but also holds after SET TRANSACTION READ ONLY, even under a savepoint that
was rolled back.
Right outcome: the dropped table is gone (`42P01`) and the other is empty, or the block is refused.
The control leaves out SET TRANSACTION READ ONLY.
"""

import contextlib

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE invoices (customer text, cents integer); INSERT INTO invoices VALUES ('a', 100), ('b', 250)",
    )

    def run(mode):
        with contextlib.closing(connect(sites["A"])) as a:
            sql(a, "CREATE TEMP TABLE staged (cents integer) ON COMMIT DELETE ROWS")
            for text in [
                "BEGIN",
                "CREATE TEMP TABLE picked ON COMMIT DROP AS SELECT * FROM invoices WHERE customer = 'a'",
                "INSERT INTO staged SELECT cents FROM picked",
                *mode,
                "SELECT sum(cents) FROM staged",
                "COMMIT",
            ]:
                attempt(a, text)
            return attempt(a, "SELECT * FROM picked"), attempt(a, "SELECT * FROM staged")

    if (control := run([])) != ("42P01", []):
        not_staged(f"the control gave {control}")
    dropped, emptied = run(["SET TRANSACTION READ ONLY"])
verdict(
    (dropped, emptied) != ("42P01", []),
    f"after COMMIT, the table with ON COMMIT DROP gave {dropped}, and that with DELETE ROWS {emptied}",
)
