#!/usr/bin/python3
"""A write under `await_holders` does not wait for a holder's copy or node that is over 2 s behind, which then shows the old row with no WARNING as it catches up.

`readable_through` (crates/core/src/leader/contacts/pings.rs) leaves out whatever is over 2 s behind, since its reads have a WARNING. But the WARNING ends
when the lag falls to 2 s, which can be before the write is in sight. Here a link is slow, and then less so.
Promise broken (P26): "a write is answered only once every reachable holder can see it, or after 2 s". A WARNING to the writer or to the reader passes.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }
[copies.berth_plans]\nA = ["B"]\n[report_copies.berth_plans]\nC = ["B"]
[settings]\nawait_holders = ["berth_plans"]\norder = ["A", "B", "C"]\n"""


def unwarned(connection, text):
    """The answer, or None if it came with a WARNING."""
    del connection.notices[:]
    answer = attempt(connection, text)
    return None if connection.notices else answer


def write():
    global promised
    for berth in range(1, 1 << 30):
        began = time.monotonic()
        # After 2 s the writer is answered whatever the holders have.
        if unwarned(a, f"UPDATE berth_plans SET berth = {berth} WHERE port = 'A'") == 1 and time.monotonic() - began < 1.5:
            promised = berth
        time.sleep(0.05)


with cluster(TOML, "--memory", "128") as (folder, sites):
    a, b, c = (connect(sites[name]) for name in "ABC")
    sql(a, "CREATE TABLE berth_plans (port text PRIMARY KEY, berth int) WITH (tidemark.owner_column = port); INSERT INTO berth_plans VALUES ('A', 0)")
    sql(c, "INSERT INTO berth_plans VALUES ('C', 0)")
    time.sleep(1)
    promised = warned = 0
    threading.Thread(target=write, daemon=True).start()
    for delay in [2600, 1200] * 3:
        tidemark(folder, "fault", "slow", "C", str(delay), check=True)
        until = time.monotonic() + 5
        while time.monotonic() < until:
            least, rows = promised, unwarned(b, "SELECT port, berth FROM berth_plans")
            warned += rows is None
            if isinstance(rows, list) and (seen := dict(rows).get("A", 0)) < least:
                verdict(True, f"berth {least} was acknowledged in under 1.5 s, and then B read berth {seen}; neither had a WARNING")
            time.sleep(0.02)
    if not warned:
        not_staged("B never fell 2 s behind")
    verdict(False, "no read without a WARNING missed an awaited write")
