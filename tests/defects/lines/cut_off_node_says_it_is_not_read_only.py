"""With `target_session_attrs=read-write`, tokio-postgres stays at a node that is cut off from its site, and every write gets 55T01.

Class: outage
Promise: docs/drivers.md: "List all the nodes of the site".
Cause: such a node reported only `in_hot_standby`. That driver asks `SHOW transaction_read_only`, which stayed `off`.
Right outcome: the two agree, as in PostgreSQL. This script chooses a host as that driver does.
"""

import contextlib
import time

from common import cluster, connect_node, leader, not_staged, sql, tidemark, verdict

with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    site, (first, *others) = sites["A"], sites["A"]["nodes"]
    tidemark(folder, "fault", "partition", first["name"], "rest").check_returncode()
    leader(folder, "A", others)
    seen, deadline = {}, time.monotonic() + 20
    while set(seen) != {"on", "off"} and time.monotonic() < deadline:
        for node in site["nodes"]:
            with contextlib.closing(connect_node(site, node)) as connection:
                seen[connection.get_parameter_status("in_hot_standby")] = sql(connection, "SHOW transaction_read_only")[0][0]
if len(seen) < 2:
    not_staged(f"in_hot_standby was only {list(seen)}")
verdict(seen != {"on": "on", "off": "off"}, f"transaction_read_only by in_hot_standby: {seen}")
