"""A retired port whose machine restarts out of reach refuses writes, but answers under `max_lag = 0` with a slot that its heir has sold,
with no WARNING.

Class: wrong
Promise: docs/freshness.md: under `max_lag` a transaction gets "a view this fresh", "or else gets `55T02`", and "`0` is the present, for
which the
site's leader confirms the reads as for a write". A write is refused there, since the site "may have been retired meanwhile"
(docs/failures.md).
Cause: crates/core/src/node/messages.rs, `submit`, lets a request that `asks_only_for_present` pass `lack_of_clearance`.
Right outcome: `55T01` or `55T02`, as for a write. A read with no limit may go on.
In the control the port is not retired, and has the true number.
"""

import signal
import time

from _deployed import Deployed, addresses
from defaults import BIN, attempt, connect, not_staged, verdict
from psycopg2.extensions import parse_dsn

READ = "SET tidemark.max_lag = 0; SELECT free FROM sailings WHERE port = 'A'"
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'A' RETURNING free"


def read_after_restart(is_retired):
    a, b = addresses(2)
    toml = f'[sites]\nA = [{a}]\nB = [{b}]\n[links]\nA = {{ B = 5 }}\n[standby]\nA = "B"\n[settings]\nadmin_sites = ["A", "B"]\n'
    with Deployed(BIN, toml) as it:
        it.install("A-1", "B-1")
        it.ask("A", "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage))", limit=60)
        it.ask("A", "SET tidemark.await_standby = on; INSERT INTO sailings VALUES ('A', 7, 1)")
        it.stop("A-1", how=signal.SIGKILL)
        if is_retired:
            retired = it.run("retire", "A", "--heir", "B", "--yes", "--lost", "--accept")
            if retired.returncode or it.ask("B", SELL) != [(0,)]:
                not_staged(f"the heir does not sell: {retired.stdout[-300:]}")
        it.stop("B-1", how=signal.SIGKILL)
        time.sleep(3)
        it.start("A-1")
        it.ask("A", "SELECT 1")
        options = parse_dsn(it.sites["A"]["dsn"])
        connection = connect(
            it.sites["A"], **{key: f"{it.operator}/{options[key]}" for key in ("sslrootcert", "sslcert", "sslkey")}
        )
        return attempt(connection, READ), list(connection.notices), attempt(connection, SELL)


if (control := read_after_restart(False))[0] not in ([(1,)], "55T01", "55T02"):
    not_staged(f"the control got {control}")
read, warnings, write = read_after_restart(True)
verdict(
    read == [(1,)],
    f"the heir has sold the last slot; the port reads {read} with the warnings {warnings}, and a write gets {write}",
)
