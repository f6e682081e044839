"""A port whose connections take seconds to make never gets any, and the writes that need it are refused for good.

Class: outage
Promise: docs/guarantees.md: "A peer is unreachable if no way through other ports leads to it."
Cause: a call had 1 s and four of the cluster file's round trips, however long the line had become.
Right outcome: B's write commits again once A has restarted, although a handshake takes 6 s, as over a round trip of 1.5 s.
"""

import time

from common import cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 40 }\n[copies.berths]\n"*" = ["*"]\n[settings]\norder = ["A", "B"]\n'

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE berths (port text, v integer, PRIMARY KEY (port, v))")
    write = "INSERT INTO berths VALUES ('B', 1) ON CONFLICT (port, v) DO UPDATE SET v = 1"
    if seconds_until_write(sites["B"], write, 20) is None:
        not_staged("B could not write with no fault")
    for words in [("handshake", "A", "6000"), ("kill", "A"), ("start", "A")]:
        tidemark(folder, "fault", *words).check_returncode()
    time.sleep(1)
    took = seconds_until_write(sites["B"], write, 40)
if took is not None and took < 2:
    not_staged(f"B wrote after {took} s, before any handshake can have ended")
verdict(took is None, f"B's write committed after {took} s" if took else "B's writes were refused for 40 s")
