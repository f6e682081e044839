"""With two lanes, a new row's `_version` starts above a deletion that stands later in the serial order, where it should be 1.

`notes` has no copies. A booking that inserts one of its rows waits for its place in the late lane. Meanwhile a replan deletes
another in the early lane.

Class: wrong
Promise: docs/tables.md: a new row starts "at 1 if nothing was ever deleted from that table and owner, and otherwise above the
highest version deleted there". The booking shows an effect of a transaction that comes after it. The README admits this, with
no script.
Cause: `Frontier::deleted` keeps the highest deleted version with no position, and crates/core/src/run/numbering.rs,
`first_number`, goes by that.
Right outcome: a row that was inserted at an earlier position than its table's first deletion has the version 1.
The control's replan updates the row instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from defaults import cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1 }
links = { A = { B = 150 } }
copies.plans = { A = ["B"], B = ["A"] }
copies.bookings = { A = ["B"], B = ["A"] }
settings = { order = ["A", "B"], lanes = "on", late_tables = ["bookings"] }
"""
TABLES = ["plans", "bookings", "control"] + [f"notes{n}" for n in range(10)]


def with_position(connection, text):
    return sql(connection, text), sql(connection, "SHOW tidemark.position")[0][0]


def first_version(table, change, pause):
    """That of a row which is inserted before `change` in the serial order, or None."""
    booking = pool.submit(
        with_position,
        desk,
        f"UPDATE bookings SET n = n + 1 WHERE port = 'A'; INSERT INTO {table} VALUES ('A', 2, 0) RETURNING _version",
    )
    time.sleep(pause)
    _, changed = with_position(planner, f"UPDATE plans SET n = n + 1 WHERE port = 'A'; {change} WHERE port = 'A' AND k = 1")
    rows, inserted = booking.result()
    time.sleep(0.3)
    return rows[0][0] if inserted < changed else None


with cluster(TOML, "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
    planner, desk = connect(sites["A"]), connect(sites["A"])
    sql(desk, "; ".join(f"CREATE TABLE {it} (port text, k int, n int, PRIMARY KEY (port, k))" for it in TABLES))
    for table in TABLES:
        sql(desk, f"INSERT INTO {table} VALUES ('A', 1, 0)")
    time.sleep(3)
    control = first_version("control", "UPDATE control SET n = 1", 0.18)
    seen = [first_version(it, f"DELETE FROM {it}", 0.1 + n * 0.02) for n, it in enumerate(TABLES[3:])]
if control not in (1, None):
    not_staged(f"the control's row has the version {control}")
verdict(
    any(it not in (1, None) for it in seen),
    f"the versions of rows that were inserted before their table's first deletion: {seen}; in the control {control}",
)
