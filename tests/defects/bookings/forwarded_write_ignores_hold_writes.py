"""A forwarded long write gets `57014` beside a crowd although `tidemark.hold_writes` is on. At the owner itself the same
session's write commits.

The error's advice is to set what is already set, so a backfill of a busy table cannot be run from another port.

Class: promise
Promise: docs/transactions.md: "`SET tidemark.hold_writes = on` makes the others wait instead, for up to a second".
docs/forwarding.md: "It runs as the same role, with the same settings". Its list of what is not forwarded does not have this.
Cause: `Terms` (crates/wire/src/forwarding.rs) does not carry `Request::yields`, and `Inbound::poll`
(crates/core/src/forwarding/inbound.rs) always sets it.
Right outcome: the forwarded write commits, as the control does. If the owner is meant to refuse that, it says so with `0A000`
or `42501`.
"""

import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[accepts_writes]
A = ["B"]
"""
BACKFILL = "UPDATE slots SET n = n + length(md5(md5(md5(repeat(k::text, 100))))) WHERE port = 'A'"
is_over = threading.Event()


def book(k):
    connection = connect(sites["A"])
    while not is_over.wait(0.01):
        attempt(connection, f"UPDATE slots SET n = n + 1 WHERE port = 'A' AND k = {k}")


def backfills(site, setting):
    connection, answers = connect(sites[site]), []
    sql(connection, f"SET tidemark.hold_writes = {setting}")
    for _ in range(3):
        answers.append(attempt(connection, BACKFILL))
        time.sleep(2)
    return answers


with cluster(TOML, "--memory", "384") as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE slots (port text, k int, n int, PRIMARY KEY (port, k)); INSERT INTO slots SELECT 'A', k, 0 FROM generate_series(1, 8000) k",
    )
    crowd = [threading.Thread(target=book, args=(100 * n + 1,)) for n in range(40)]
    [thread.start() for thread in crowd]
    try:
        time.sleep(1)
        without, control, forwarded = backfills("A", "off"), backfills("A", "on"), backfills("B", "on")
    finally:
        is_over.set(), [thread.join() for thread in crowd]
    if not ("57014" in without and control == [8000] * 3):
        not_staged(f"at the owner it gave {without} without the setting, and {control} with it")
    verdict(forwarded.count("57014") > 1, f"under hold_writes the backfill gave {control} at the owner, and {forwarded} from B")
