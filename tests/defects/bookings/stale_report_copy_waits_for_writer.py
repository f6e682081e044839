"""After a write of no row, a block's read of a report copy waits for its writer, although the table is in `allow_stale`.

Class: promise
Promise: docs/freshness.md: "Nobody waits for these tables."
Cause: crates/core/src/leader/commit/currency.rs had every report copy confirmed, before it looked at the setting. The
block also moved to a newer position, which the copy had to reach.
Right outcome: the read takes far less than the link. The control's table is not listed, and its read asks the writer.
"""

import time

from defaults import cluster, connect, not_staged, sql, verdict

LINK_MS = 300
TOML = f"""
sites = {{ A = 1, B = 1 }}
links.A.B = {LINK_MS}
report_copies = {{ weather.A = ["B"], rates.A = ["B"] }}
settings.allow_stale = ["weather"]
"""
SCHEMA = """
CREATE TABLE weather (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE rates (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k));
"""


def milliseconds_to_read(table):
    sql(desk, "BEGIN; DELETE FROM bookings WHERE port = 'B'")
    # Any read waits until its copy has reached the block's position.
    time.sleep(3 * LINK_MS / 1000)
    began = time.monotonic()
    sql(desk, f"SELECT * FROM {table} WHERE port = 'A'")
    took = time.monotonic() - began
    sql(desk, "COMMIT")
    return round(took * 1000)


with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    desk = connect(sites["B"])
    time.sleep(2)
    control, listed = [sorted(milliseconds_to_read(table) for _ in range(5))[2] for table in ("rates", "weather")]
    if control < LINK_MS / 2:
        not_staged(f"the control took only {control} ms")
    verdict(listed > LINK_MS / 3, f"the read took {listed} ms, and the control {control} ms")
