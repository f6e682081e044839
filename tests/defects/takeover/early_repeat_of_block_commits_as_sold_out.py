"""A block that took a group's last box is repeated at another member, and commits as "sold out". The heir then answers for that one for good.

P leases the last box in a block under an id, and is lost. The terminal repeats the block at the standby S, a member of the group, before `retire`.
Its UPDATE changes no row, since S has the first try's write, and its COMMIT succeeds. After `retire`, a repeat at S is given the position of that
empty block, and not that of the lease.

Severity: wrong answer (the customer is told "sold out", although the box is leased to them)
Promise: docs/request-ids.md ("A repeat that comes too early gets 40003 ... at a group's member that has the first try's writes to the group's rows");
journal/bugs/early_repeat_at_heir_doubles_group_write.md names this very case, and says that a block is refused at its COMMIT.
Cause: a block that wrote nothing sends the leader its id with no calls (crates/session/src/transaction/states.rs:593-600). That run reads no
group's rows, so `find_uses_elsewhere` (crates/core/src/run/repeats.rs:45-46) looks for no receipt.
Control: with two boxes the repeat would write, and gets 40003.
"""

import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, sql, verdict

import psycopg2  # isort: skip

CLUSTER = """[sites]\nS = 1\nP = 1\nX = 1\n[links]\nS = { P = 20, X = 20 }\nP = { X = 20 }\n[groups]\nG = ["S", "P"]\n[standby]\nP = "S"
[settings]\norder = ["S", "P", "X"]\n"""


def lease(n):
    return (
        "BEGIN",
        f"SET LOCAL tidemark.request_id = 'lease-{n}'",
        f"UPDATE pool SET free = free - 1 WHERE port = 'G' AND n = {n} AND free > 0",
        "COMMIT",
    )


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    patiently(sites["S"], "CREATE TABLE pool (port text, n int, free int, PRIMARY KEY (port, n))")
    patiently(sites["S"], "INSERT INTO pool VALUES ('G', 1, 1), ('G', 2, 2)")
    p, s = connect(sites["P"]), connect(sites["S"])
    for n in 2, 1:
        [attempt(p, it) for it in lease(n)][2:] == [1, -1] or not_staged("no lease at P")
    first = sql(p, "SHOW tidemark.position")[0][0]
    time.sleep(3), fault(folder, "kill", "P"), time.sleep(2)
    seen, control = ([attempt(s, it) for it in lease(n)][2:] for n in (1, 2))
    "40003" in control or not_staged(f"the control got {control}")
    take_over(folder, "P", "S")
    try:
        later = sql(connect(sites["S"]), "; ".join(lease(1)))
    except psycopg2.Error as error:
        later = error.diag.message_detail
    verdict(
        "40003" not in seen or later != first,
        f"the repeat's UPDATE and COMMIT gave {seen}; the lease is at {first}, and the heir says {later}",
    )
