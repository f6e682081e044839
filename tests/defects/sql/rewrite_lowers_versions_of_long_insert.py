"""With no fault, a rewrite or TRUNCATE takes `_version` down by a million, if the rows came from a long INSERT beside deletions.

Severity: wrong answer
Promise: C190 and docs/migrations.md ("Afterwards every `_version` is above all earlier ones"); docs/tables.md ("A new row starts above
every version that its key ever had"). A cache or replica that keeps the higher version ignores all later changes, and an old version comes again.
Cause: `carry_numbers_over` (crates/sql/src/ddl/rewrite.rs:135-156) bounds versions by the length of the feed. But a long run that a deletion
has overtaken numbers its rows 2^20 higher (core/src/run/numbering.rs:64, leader/commit/long.rs:510), as do inserts beside a lost member's
deletion (leader/commit/lost_deletions.rs:35).
Control: `control` leaves out the deletions.
"""

import sys
import threading

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FILL = "SET LOCAL tidemark.hold_writes = on; INSERT INTO {} SELECT g, 0 FROM generate_series(1, 30000) g WHERE g <= {}"


def versions(site, table, change, rows=30000):
    c, done = connect(site), threading.Event()
    sql(c, f"SET statement_timeout = '20s'; CREATE TABLE {table} (id int PRIMARY KEY, v int)")

    def churn():
        other = connect(site)
        while not done.is_set() and "control" not in sys.argv:
            attempt(other, f"INSERT INTO {table} VALUES (-1, 0)"), attempt(other, f"DELETE FROM {table} WHERE id = -1")

    (thread := threading.Thread(target=churn)).start()
    done.wait(0.3)
    filled = attempt(c, FILL.format(table, rows))
    done.set(), thread.join()
    filled == rows or not_staged(f"the INSERT got {filled}")
    version = f"SELECT _version FROM {table} WHERE id = 1"
    before = sql(c, version)[0][0]
    sql(c, change)
    return before, sql(c, version)[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    seen = {
        "rewrite": versions(sites["A"], "t", "ALTER TABLE t ALTER v TYPE text"),
        "truncate": versions(sites["A"], "u", "TRUNCATE u; INSERT INTO u VALUES (1, 0)"),
        "few rows": versions(sites["A"], "v", "DELETE FROM v; TRUNCATE v; INSERT INTO v VALUES (1, 0)", 10),
    }
    verdict(any(after <= before for before, after in seen.values()), f"row 1's version before and after: {seen}")
