"""Under `await_holders`, a write to a group's row is answered with no WARNING, although a node of the member that wrote it does not show it.

Class: promise
Promise: C77 and C78, docs/freshness.md: "With no WARNING, every node of every holder shows the write." Each member holds a group's rows, and
the same write at the other member is warned of this very node. The read does report its lag.
Cause: `Spreading::begin` (crates/core/src/leader/commit/spreading.rs) takes its holders from the `audience`, which leaves out the writer's
own site. So that site's `sight` (leader/contacts/pings.rs) is never asked.
Right outcome: a WARNING that names A, or the new value at each of A's nodes.
"""

import time

from defaults import cluster, connect, connect_node, not_staged, sql, status, tidemark, verdict

CLUSTER = """[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]
[copies.berths]\n[settings]\nawait_holders = ["berths"]\n"""

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    name = status(folder, "A")["leader"]
    a, apart = (next(n for n in sites["A"]["nodes"] if (n["name"] == name) == leads) for leads in (True, False))
    a, b, reader = connect_node(sites["A"], a), connect(sites["B"]), connect_node(sites["A"], apart)
    sql(a, "CREATE TABLE berths (owner text, id int, plan int, PRIMARY KEY (owner, id))")
    sql(b, "INSERT INTO berths VALUES ('G', 1, 0)")
    tidemark(folder, "fault", "partition", apart["name"], "rest", check=True)
    time.sleep(3)

    def replan(connection, plan):
        """The warnings, and what the node that is cut off then shows."""
        connection.notices.clear()
        sql(connection, f"UPDATE berths SET plan = {plan} WHERE owner = 'G' AND id = 1")
        [(shown,)] = sql(reader, "SELECT plan FROM berths WHERE owner = 'G' AND id = 1")
        return [it.strip() for it in connection.notices], shown

    if not (control := replan(b, 1))[0]:
        not_staged(f"the write at B: {control}")
    warnings, shown = replan(a, 2)
verdict(
    not warnings and shown != 2,
    f"plan 2 was written at A with warnings {warnings}, and a node of A shows plan {shown}; at B: {control[0]}",
)
