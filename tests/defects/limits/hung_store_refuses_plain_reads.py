"""A node whose store's writes hang, while its log goes on, refuses plain reads like one whose disk is full.

Class: promise
Promise: docs/freshness.md, a read "waits for nobody", and docs/runbook-disks.md: a node whose store stands still has reads that
"grow old, and say so".
Cause: as in full_disk_refuses_plain_reads.
Right outcome: every read is answered at once, with a WARNING once it is old. The others take every write, and the node catches
up when its disk answers.
"""

import time

from _bad_store import restart_on_bad_store
from defaults import attempt, cluster, connect, connect_node, leader, not_staged, sql, verdict

with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE slots (k int PRIMARY KEY, note text); INSERT INTO slots VALUES (0, 'kept')")
    leading = leader(folder, "A", site["nodes"])
    bad = next(node for node in site["nodes"] if node != leading)
    hung, _ = restart_on_bad_store(folder, site, bad)
    reader, writer = connect_node(site, bad), connect_node(site, leading)
    hung.touch()
    reads, longest, rows, deadline, old_since = set(), 0.0, 0, time.monotonic() + 120, None
    try:
        while time.monotonic() < (old_since + 20 if old_since else deadline):
            # Much until the store's memory is full, and then so little that the node goes on applying.
            count = 20 if attempt(reader, f"SELECT k FROM slots WHERE k = {max(0, rows - 100)}") and not old_since else 1
            rows += sql(
                writer, f"INSERT INTO slots SELECT {rows} + g, repeat(md5(g::text), 60) FROM generate_series(1, {count}) g"
            )
            began = time.monotonic()
            reads.add(str(answer := attempt(reader, "SELECT note FROM slots WHERE k = 0")))
            longest = max(longest, time.monotonic() - began)
            if not old_since and (reader.notices or answer != [("kept",)]):
                old_since = time.monotonic()
            time.sleep(0.25 if count == 1 else 0.005)
    finally:
        hung.unlink()
    old_since or not_staged("the store never stood still")
    deadline = time.monotonic() + 60
    while (count := attempt(reader, "SELECT count(*) FROM slots")) != [(rows + 1,)] and time.monotonic() < deadline:
        time.sleep(0.2)
    verdict(
        reads != {"[('kept',)]"} or longest > 5 or count != [(rows + 1,)],
        f"the reads gave {reads}, the longest after {longest:.2f} s; afterwards the node had {count} of {rows + 1} rows",
    )
