"""In a block, a booking function that locks its own row first says "no" from rows whose replacement was answered before the block began.

`book()` selects its sailing FOR UPDATE, and returns 0 if that is sold out or the berth is closed. The berth has been opened, and the sailing restocked.
At a cut-off holder, and at a cut-off follower, it still returns 0 with no error. The client rolls back, as it would after a "no", and never learns better.

Severity: wrong answer
Promise: C101 ("A statement that can write never fails, or finds nothing to change, because its view is too old. It gets 55T01 at a cut-off node,
55T02 with a stalled copy"); journal/bugs/call_in_written_block_misses_answered_write.md.
Cause: a statement that has locked a row is not `is_fruitless` (crates/executor/src/run.rs:363), and its block counts as having written
(crates/session/src/transaction/local.rs:194-198). Its turn confirms nothing either: a node that finds the row free does not ask
(states.rs:345), and a turn that is refused leaves the old answer standing (states.rs:377).
Control: the same function without FOR UPDATE.
"""

import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, connect_node, leader, not_staged, verdict

BOOK = """CREATE FUNCTION {}(me text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE room int; BEGIN
  SELECT free INTO room FROM sailings WHERE port = me {};
  IF room = 0 OR NOT (SELECT open FROM berths WHERE port = 'A') THEN RETURN 0; END IF;
  UPDATE sailings SET free = room - 1 WHERE port = me; RETURN 1; END $$;"""
TABLES = "CREATE TABLE berths (port text PRIMARY KEY, open bool) WITH (tidemark.owner_column = port); CREATE TABLE sailings (port text PRIMARY KEY, free int) WITH (tidemark.owner_column = port);"

with cluster('[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n[copies.berths]\nA = ["B"]\n', "--memory", "256") as (
    folder,
    sites,
):
    a, nodes = sites["A"], sites["A"]["nodes"]
    patiently(a, TABLES + BOOK.format("book", "FOR UPDATE") + BOOK.format("plain", ""))
    patiently(a, "INSERT INTO berths VALUES ('A', false); INSERT INTO sailings VALUES ('A', 0)")
    patiently(sites["B"], "INSERT INTO sailings VALUES ('B', 5)")
    leading = leader(folder, "A", nodes)
    follower = next(it for it in nodes if it != leading)
    writer, stale = connect_node(a, leading), {"B": connect(sites["B"]), "A": connect_node(a, follower)}
    time.sleep(2), fault(folder, "partition", f"B,{follower['name']}", "rest"), time.sleep(3)
    attempt(
        writer, "UPDATE berths SET open = true WHERE port = 'A'; UPDATE sailings SET free = 5 WHERE port = 'A'"
    ) == 1 or not_staged("no opening")
    seen, control = (
        {
            port: [attempt(connection, it) for it in ("BEGIN", f"SELECT {name}('{port}')", "ROLLBACK")][1]
            for port, connection in stale.items()
        }
        for name in ("book", "plain")
    )
    all(it in ("55T01", "55T02") for it in control.values()) or not_staged(f"the control got {control}")
    verdict([(0,)] in seen.values(), f"with FOR UPDATE the function gives {seen}; without, {control}")
