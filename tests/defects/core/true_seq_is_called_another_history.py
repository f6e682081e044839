"""A true `seq`, which another node has just shown, gets 55T04 in a block at a node that is behind, 40001 in a READ ONLY block with no fault,
and 55T02 at the feed's healthy owner if the query also reads a lost port. d253b174 answered each with no rows.

Class: wrong
Promise: C168, a `seq` is the same at every copy. docs/change-feed.md: "A node that cannot catch up gives 55T02", and 55T04 sends a consumer back
to its start. C95, a block that wrote nothing commits at its snapshot. B5, C17 and P32, reads go on while a port is lost.
Cause: `require_newest_changes` (crates/core/src/run/feed.rs) demands a position 0.5 s after `request.began`. In a block that is the block's
start, so a copy that stalled later passes as caught up. Otherwise the demand moves the block's snapshot, or cannot be met beside a stalled copy.
Right outcome: no rows each time; for the first, 55T02 at worst.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.plans]\nA = ["B", "C"]\nB = ["C"]\n"""
FEED = "SELECT seq FROM tidemark.changes('plans', '{}', {}, 10)"


def change(connection, port):
    """Returns the feed's new end, as a seq and as a cursor."""
    sql(connection, f"INSERT INTO plans SELECT '{port}', count(*) FROM plans WHERE port = '{port}'")
    seq, cursor = sql(connection, f"SELECT seq, cursor FROM tidemark.changes('plans', '{port}', 0, 100)")[-1]
    return seq, f"'{cursor}'::text"


def block(site, text):
    connection = connect(site)
    sql(connection, "BEGIN READ ONLY"), sql(connection, text)
    return connection


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE plans (port text, id int, PRIMARY KEY (port, id))"), time.sleep(1)
    change(a, "A"), change(b, "B")
    got = {}
    blocks = [block(sites["A"], "SELECT count(*) FROM plans WHERE port = 'A'") for _ in range(2)]
    got["no fault"] = [attempt(it, FEED.format("A", end)) for it, end in zip(blocks, change(a, "A"), strict=True)]
    blocks = [block(sites["C"], "SELECT count(*) FROM plans WHERE port = 'A'") for _ in range(2)]
    got["healthy holder"] = [attempt(it, FEED.format("A", end)) for it, end in zip(blocks, change(a, "A"), strict=True)]
    false_seq = attempt(block(sites["A"], "SELECT 1"), FEED.format("A", 1000))
    blocks = [block(sites["C"], "SELECT 1") for _ in range(2)]
    time.sleep(1), tidemark(folder, "fault", "partition", "A", "rest").check_returncode()
    got["cut-off holder"] = [attempt(it, FEED.format("A", end)) for it, end in zip(blocks, change(a, "A"), strict=True)]
    time.sleep(1)
    joined = FEED + " WHERE EXISTS (SELECT 1 FROM plans WHERE port = 'A')"
    got["healthy owner"] = [attempt(b, joined.format("B", end)) for end in change(b, "B")]
if any(by_cursor for _, by_cursor in got.values()):
    not_staged(f"by seq and by cursor: {got}")
is_refused = any(by_seq and not ("holder" in case and by_seq == "55T02") for case, (by_seq, _) in got.items())
verdict(is_refused or not false_seq, f"by seq and by cursor: {got}; a seq that no node has shown: {false_seq}")
