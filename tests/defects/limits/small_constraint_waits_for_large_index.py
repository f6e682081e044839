"""A CHECK or a UNIQUE on a table of one row does not return until an unrelated index on a large table has been built, which takes
hours at full size.

Class: hang
Promise: docs/migrations.md: "CREATE INDEX on an existing table returns at once, and each site then builds its own part in the
background",   and a new constraint waits only "until every site has checked its own rows". `unbuilt_indexes` says "Validations
come first, as a statement is waiting for them."
Cause: `build_indexes` in crates/front/src/index_builder.rs lists the parts once, and its inner loop then stays with one part
until that is done or refused.
  So do the site's other nodes. A validation that begins later is not even seen, and no error or status says why. A busy port
builds at most 9,000 rows
  a second, so 90 million rows hold up every such statement in the cluster for nearly three hours, and any `statement_timeout`
makes it fail.
  The next line of a migration is enough. Meanwhile the owners that have vouched refuse writes against a constraint that does
not exist (`55000`).
Right outcome: the constraint is made within seconds, while the index is still being built.
The control is the same statement before the CREATE INDEX. The writes only slow the building to its usual pace under load.
"""

import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STEP, ROWS, PATIENCE = 200_000, 2_000_000, 30
TOML = "[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n"


def timed(connection, text):
    began = time.monotonic()
    outcome = attempt(connection, text)
    return outcome if isinstance(outcome, str) else "made", round(time.monotonic() - began, 1)


def sell(site, number):
    connection = connect(site)
    while not done.is_set():
        attempt(connection, f"UPDATE bookings SET paid = paid + 1 WHERE port = 'A' AND id = {ROWS - 1 - number}")


with cluster(TOML, "--memory", "1280") as (folder, sites):
    a, done = connect(sites["A"]), threading.Event()
    sql(a, "CREATE TABLE bookings (port text, id integer, customer integer, paid integer, PRIMARY KEY (port, id))")
    sql(
        a,
        "CREATE TABLE berths (port text, id integer, length integer, PRIMARY KEY (port, id)); INSERT INTO berths VALUES ('A', 1, 400)",
    )
    for first in range(0, ROWS, STEP):
        sql(a, f"INSERT INTO bookings SELECT 'A', g, g % 9973, 0 FROM generate_series({first}, {first + STEP - 1}) g")
    for number in range(8):
        threading.Thread(target=sell, args=(sites["A"], number), daemon=True).start()
    sql(a, f"SET statement_timeout = '{PATIENCE}s'")
    control = [timed(a, "ALTER TABLE berths ADD CHECK (length > 0)"), timed(a, "CREATE UNIQUE INDEX ON berths (port, length)")]
    if any(outcome != "made" for outcome, _ in control):
        not_staged(f"with no index being built: {control}")
    sql(a, "CREATE INDEX by_customer ON bookings (customer)")
    time.sleep(1)
    seen = [timed(a, "ALTER TABLE berths ADD CHECK (length < 999)"), timed(a, "CREATE UNIQUE INDEX ON berths (port, length, id)")]
    ((state, built),) = sql(a, "SELECT state, rows_built FROM tidemark.indexes WHERE index_name = 'by_customer' AND owner = 'A'")
    done.set()
    is_broken = any(outcome != "made" or seconds > 10 for outcome, seconds in seen)
    if not is_broken and state != "building":
        not_staged("the index was ready too soon")
    verdict(
        is_broken,
        f"on one row, as (outcome, seconds), CHECK and UNIQUE gave {seen}, and {control} in the control. "
        f"The other table's index is {state}, at {built} of {ROWS} rows",
    )
