"""SELECT ... FOR UPDATE on a crowded row shows a value that is never committed, as the leader is cut off, and the block's ROLLBACK succeeds with no word of it.

Class: wrong
Promise: the third guarantee, "Each site exposes a gap-free prefix of committed updates". docs/hot-rows.md excuses it: a block "may be shown its
site's last few milliseconds of commits early ... ROLLBACK confirms nothing".
Cause: since e0d236d5 the next block in a row's line is answered before the previous one's COMMIT is on a majority's disks.
Right outcome: no statement is answered with a value above the one that survives, as holds for a plain SELECT.
"""

import contextlib
import threading
import time

import psycopg2
from _limits import must, patiently
from defaults import attempt, cluster, connect_node, leader, not_staged, sql, verdict

with cluster("[sites]\nA = 3\n") as (folder, sites):
    site, shown = sites["A"], {"plain": [0], "ROLLBACK": [0], "COMMIT": [0]}
    (
        patiently(site, "CREATE TABLE t (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)"),
        patiently(site, "INSERT INTO t VALUES ('A', 0)"),
    )
    first, end = leader(folder, "A", site["nodes"]), time.monotonic() + 4

    def work(kind, connection):
        with contextlib.suppress(psycopg2.InterfaceError):
            while time.monotonic() < end and not connection.closed:
                rows = attempt(
                    connection,
                    "SELECT n FROM t WHERE port = 'A'"
                    if kind == "plain"
                    else "BEGIN; SELECT n FROM t WHERE port = 'A' FOR UPDATE",
                )
                if kind == "COMMIT":
                    attempt(connection, "UPDATE t SET n = n + 1 WHERE port = 'A'"), attempt(connection, "COMMIT")
                if attempt(connection, "ROLLBACK") == -1 and isinstance(rows, list):
                    shown[kind].append(rows[0][0])

    threads = [
        threading.Thread(target=work, args=(kind, connect_node(site, first))) for kind in ["plain"] + ["ROLLBACK", "COMMIT"] * 10
    ]
    [it.start() for it in threads], time.sleep(2)
    must(folder, "fault", "partition", first["name"], "rest"), time.sleep(2), must(folder, "fault", "kill", first["name"])
    [it.join() for it in threads]
    second = leader(folder, "A", [it for it in site["nodes"] if it is not first])
    kept = sql(connect_node(site, second), "UPDATE t SET n = n WHERE port = 'A' RETURNING n")[0][0]
if not 0 < max(shown["plain"]) <= kept:
    not_staged(f"a plain SELECT saw {max(shown['plain'])}, and {kept} survived")
verdict(
    max(shown["ROLLBACK"]) > kept,
    f"a block that rolled back was shown {max(shown['ROLLBACK'])}, a plain SELECT {max(shown['plain'])}, and {kept} survived",
)
