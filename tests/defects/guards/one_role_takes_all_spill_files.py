"""One idle connection of a role with no rights keeps every other role's large queries failing at its node.

Class: security
Promise: docs/roles.md: "Without any setting, a role gets only a share of a node"; docs/plans.md: "Once a statement holds 32 MiB, its
sorts ... go on through files on its node's disk". docs/limits.md admits such starving only by several roles with endless statements.
Cause: crates/store/src/state/spill.rs, Spills::open: the 64 files have no share by role. A cursor WITH HOLD keeps one for good, with
no statement or transaction that a timeout could end. The victim's 54000 blames its own statement.
Right outcome: the role's cursors are refused at its share, and the administrator's sort still succeeds.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROWS = "SELECT repeat('x', 1000) || n FROM generate_series(1, {}) n"
SORT = f"SELECT count(*) FROM ({ROWS.format(300_000)} ORDER BY 1 OFFSET 0) s"

with cluster("[sites]\nA = 1\n", "--memory", "1024") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE USER guest PASSWORD 'a secret' CONNECTION LIMIT 1; ALTER ROLE guest SET statement_timeout = '5s'")
    before = attempt(admin, SORT)
    guest = connect(sites["A"], user="guest", password="a secret")
    held = sum(attempt(guest, f"DECLARE c{n} CURSOR WITH HOLD FOR {ROWS.format(18_000)}") == -1 for n in range(64))
    time.sleep(6)
    beside = attempt(admin, SORT)
    attempt(guest, "CLOSE ALL")
    after = attempt(admin, SORT)
    if not before == after == [(300_000,)]:
        not_staged(f"without the cursors the sort gave {before} and {after}")
verdict(beside != before, f"the administrator's sort gave {before}, then {beside} beside {held} idle cursors, then {after}")
