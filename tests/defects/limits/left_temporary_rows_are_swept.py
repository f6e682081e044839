"""The rows that a large temporary table leaves behind are deleted, after a TRUNCATE, a DROP and the end of its session.

Promise: docs/reports.md: "If they are many, that goes on in the background, as it does after a DROP or a TRUNCATE."
`tidemark check` counts the rows that a site holds.
"""

import re
import time

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

ROWS = 20_000


def is_down_to(count):
    """Whether the site comes to hold that many rows, and the few of its catalog and locks."""
    deadline = time.monotonic() + 90
    while stored() > count + 100 and time.monotonic() < deadline:
        time.sleep(1)
    return count <= stored() <= count + 100


def stored():
    said = tidemark(folder, "check").stdout
    return max(int(number) for number in re.findall(r"(\d+) rows", said.replace(",", "")))


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    session = connect(sites["A"])
    for table in ("truncated", "dropped", "kept"):
        sql(session, f"CREATE TEMP TABLE {table} (n int PRIMARY KEY, m int UNIQUE)")
        sql(session, f"INSERT INTO {table} SELECT n, n FROM generate_series(1, {ROWS}) n")
    if stored() < 6 * ROWS:
        not_staged(f"the site holds only {stored()} rows")
    sql(session, "TRUNCATE truncated; DROP TABLE dropped")
    while_open = is_down_to(2 * ROWS)
    kept = sql(session, "SELECT count(*) FROM kept WHERE m > 0")[0][0]
    session.close()
    afterwards = is_down_to(0)
    verdict(
        not (while_open and afterwards and kept == ROWS),
        f"swept in the session: {while_open}, which kept {kept} rows; after it: {afterwards}",
    )
