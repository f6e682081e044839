"""After one session has ended with a large temporary table, no session of the site can make a temporary table any more: each
waits for seconds and gets `57014`.

It lasts for as long as a few other sessions hold any advisory lock or temporary table. The refused tables are empty, and the
site is otherwise idle.

Class: hang
Promise: docs/reports.md, temporary tables "go with the session", and if their rows "are very many, later sessions that make
temporary tables at that site delete them".
Cause: `Claim::make` (crates/sql/src/advisory.rs) calls `temporary::sweep` inside the claim that gives a new session its room.
The sweep's budget counts only keys, so it reads about 280,000 rows whatever their size, and computes for over a second. The
same transaction has read every holder's lease, and those are renewed every 2 s. So it always meets a conflict, is too long to
be given the site (core/src/leader/commit/long.rs), and is refused. Nothing has been swept then, and the next session does the
same.
Right outcome: CREATE TEMP TABLE succeeds, as it does in the control, whose session has left only a few rows.
"""

import contextlib
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def leave_and_create(rows):
    """What five new sessions get, after one has left so many rows of 4 KB."""
    with contextlib.closing(connect(site)) as report:
        sql(report, "CREATE TEMP TABLE manifests (id int PRIMARY KEY, document text)")
        for first in range(0, rows, 10_000):
            sql(
                report,
                f"INSERT INTO manifests SELECT g, repeat(md5(g::text), 128) FROM generate_series({first}, {first + 9_999}) g",
            )
    time.sleep(10)
    holders, seen = [connect(site) for _ in range(10)], []
    for key, holder in enumerate(holders):
        sql(holder, f"SELECT pg_advisory_lock({key})")
        time.sleep(0.2)
    for _ in range(5):
        with contextlib.closing(connect(site)) as session:
            began = time.monotonic()
            answer = attempt(session, "CREATE TEMP TABLE scratch (a int)")
            seen.append(("made" if answer == -1 else answer, round(time.monotonic() - began, 1)))
        time.sleep(1)
    [holder.close() for holder in holders]
    return seen


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    site = sites["A"]
    control = leave_and_create(10_000)
    if not all(answer == "made" for answer, _ in control):
        not_staged(f"the control got {control}")
    seen = leave_and_create(620_000)
    verdict(
        any(answer != "made" for answer, _ in seen),
        f"CREATE TEMP TABLE gave (answer, seconds) {seen} after a session had left 620,000 rows, and {control} after 10,000",
    )
