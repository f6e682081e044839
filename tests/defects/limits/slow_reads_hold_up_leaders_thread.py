"""A leader whose disk is slow to read holds up every write of its site, each time that one write needs a row that is not in memory.

Class: slow
Promise: docs/failures.md: "One slow or hung disk does not stop its site."
Cause: other threads run new transactions first only while reads have taken a quarter of the last 250 ms (crates/store/src/state/waits.rs).
So where such writes are a second apart, each makes its reads on the leader's own thread.
Right outcome: once the disk has shown that it is slow, writes of a row that is in memory do not wait for it.
"""

import threading
import time

from _bad_store import restart_on_bad_store
from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROWS, COLD_WRITES = 40_000, 10


def write_cold_rows():
    for number in range(COLD_WRITES):
        began = time.monotonic()
        attempt(cold_writer, f"UPDATE archive SET n = 1 WHERE k = {(1 + number) * ROWS // (COLD_WRITES + 1)}")
        cold.append((began, time.monotonic()))
        time.sleep(1)


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE archive (k int PRIMARY KEY, n int, note text); CREATE TABLE hot (k int PRIMARY KEY, n int)")
    sql(connect(site), f"INSERT INTO archive SELECT g, 0, repeat(md5(g::text), 8) FROM generate_series(1, {ROWS}) g")
    sql(connect(site), "INSERT INTO hot VALUES (1, 0)")
    time.sleep(35)
    _, slow = restart_on_bad_store(folder, site, site["nodes"][0])
    cold_writer, hot_writer, cold, hot = connect(site), connect(site), [], []
    sql(cold_writer, "UPDATE archive SET n = 1 WHERE k = 1")
    for _ in range(100):
        sql(hot_writer, "UPDATE hot SET n = n + 1 WHERE k = 1")
    slow.touch()
    (thread := threading.Thread(target=write_cold_rows)).start()
    while thread.is_alive():
        began = time.monotonic()
        sql(hot_writer, "UPDATE hot SET n = n + 1 WHERE k = 1")
        hot.append((began, time.monotonic()))
        time.sleep(0.01)
    slow.unlink()
    waited = [(began, end) for began, end in cold if end - began > 0.2]
    len(waited) >= COLD_WRITES - 2 or not_staged(f"only {len(waited)} writes had to read the disk")
    held_up = [sum(min(end, last) - max(began, first) > 0.2 for began, end in hot) for first, last in waited]
    verdict(
        sum(map(bool, held_up)) > len(waited) // 2,
        f"writes of a row in memory that were held up by each of {len(waited)} writes that read the disk: {held_up}",
    )
