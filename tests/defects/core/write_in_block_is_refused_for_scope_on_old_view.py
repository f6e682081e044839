"""In a block, an UPDATE by id gets a final error, 42501, only because its view is too old.

The owner is outside the key. A has inserted row 2, and given row 1 to the group of A and B, and both were answered before the blocks began.
Cut-off B says that row 1 is not its to write, which no client retries. (A cut-off follower that lacks row 2 rightly says 55T01 here.)

Severity: wrong answer
Promise: C101 ("A statement that can write never fails, or finds nothing to change, because its view is too old"), C10, C64.
Cause: `Stop::NotOwned` (by reading, `Stop::NotHeld` too) leaves `run_calls` as a refusal (crates/session/src/transaction/local.rs:156-161), before
`is_fruitless_write` could have the leader confirm the view.
Control: the same UPDATE without BEGIN gets 55T01 or 55T02, and the block changes its row after the heal.
"""

import time

from _takeover import fault, patiently
from defaults import attempt, cluster, connect, connect_node, leader, not_staged, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n[copies.boxes]\nA = ["B"]\n[settings]\norder = ["A", "B"]\n'
INSERT, UPDATE = "INSERT INTO boxes (v) VALUES (0) RETURNING id", "UPDATE boxes SET v = 1 WHERE id = {}"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, nodes = sites["A"], sites["A"]["nodes"]
    (
        patiently(a, "CREATE TABLE boxes (id bigserial PRIMARY KEY, port text, v int) WITH (tidemark.owner_column = 'port')"),
        patiently(a, INSERT),
    )
    leading = leader(folder, "A", nodes)
    follower = next(it for it in nodes if it != leading)
    writer, stale = connect_node(a, leading), {1: connect(sites["B"]), 2: connect_node(a, follower)}

    def blocks():
        return [
            [attempt(connection, it) for it in ("BEGIN", UPDATE.format(id), "ROLLBACK")][1] for id, connection in stale.items()
        ]

    time.sleep(2), fault(folder, "partition", f"B,{follower['name']}", "rest"), time.sleep(3)
    attempt(writer, "UPDATE boxes SET port = 'G' WHERE id = 1; " + INSERT) == [(2,)] or not_staged("A could not write")
    seen, alone = blocks(), [attempt(connection, UPDATE.format(id)) for id, connection in stale.items()]
    fault(folder, "heal"), time.sleep(4)
    (healed := blocks()) == [1, 1] and set(alone) <= {"55T01", "55T02"} or not_staged(f"the controls got {alone} and {healed}")
    verdict(not set(seen) <= {"55T01", "55T02"}, f"at the holder and the follower, blocks get {seen}; without BEGIN, {alone}")
