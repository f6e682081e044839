"""In a block, `SET CONSTRAINTS ALL IMMEDIATE` gives 23503 for a parent whose insert was answered before the block began.

Django makes every foreign key deferred, and its `check_constraints` (loaddata, migrations, tests) sends this. It was first seen with no fault at
all, on a table that traffic had made late. Here a cut makes it certain, at a holder and at a follower of the parent's own site.

Severity: wrong answer
Promise: C10, C64, C101; docs/freshness.md ("That also holds for a write that fails or changes nothing, with or without BEGIN").
Cause: `is_fruitless_write` (crates/session/src/transaction/local.rs:199-213) confirms a failure only if an unanswered statement can write.
SET CONSTRAINTS is not marked so (crates/sql/src/compile/mod.rs:238), although it runs the earlier writes' checks.
Control: the same block with the check made by the INSERT itself is refused with 55T02 or 55T01.
"""

import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, connect_node, leader, not_staged, verdict

SCHEMA = """CREATE TABLE berths (port text, n int, PRIMARY KEY (port, n)); CREATE TABLE calls (port text, id int, at text, berth int,
PRIMARY KEY (port, id), FOREIGN KEY (at, berth) REFERENCES berths DEFERRABLE INITIALLY DEFERRED)"""
NOW = "SET CONSTRAINTS ALL IMMEDIATE"


def first_error(connection, *statements):
    answers = [attempt(connection, it) for it in ("BEGIN", *statements, "ROLLBACK")]
    return next((it for it in answers if isinstance(it, str)), None)


with cluster('[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n[copies.berths]\nA = ["B"]\n', "--memory", "256") as (
    folder,
    sites,
):
    a, nodes = sites["A"], sites["A"]["nodes"]
    patiently(a, SCHEMA)
    leading = leader(folder, "A", nodes)
    follower = next(it for it in nodes if it != leading)
    writer, stale = connect_node(a, leading), {"B": connect(sites["B"]), "A": connect_node(a, follower)}
    time.sleep(2), fault(folder, "partition", f"B,{follower['name']}", "rest"), time.sleep(3)
    attempt(writer, "INSERT INTO berths VALUES ('A', 1)") == 1 or not_staged("no parent")
    seen, control = {}, {}
    for port, connection in stale.items():
        insert = f"INSERT INTO calls VALUES ('{port}', 1, 'A', 1)"
        seen[port], control[port] = first_error(connection, insert, NOW), first_error(connection, NOW, insert)
    set(control.values()) <= {"55T01", "55T02"} or not_staged(f"the control got {control}")
    verdict("23503" in seen.values(), f"SET CONSTRAINTS gets {seen}; an immediate check gets {control}")
