"""A request that is repeated at a lost port's heir takes effect twice, although the heir has its first effect.

Class: wrong
Promise: P73, "A transaction with an id takes effect at most once". The manual excuses it: docs/lost-port.md,
"Later ids are lost"; docs/standby.md, "the request ids are not kept".
Cause: request ids go only to a standby (`place(LayoutId::REQUESTS, ...)` in `Placement::new`, crates/base/src/placement.rs), not to the holders
of their transactions' rows, and a retirement does not take them from a standby that is not the heir.
Right outcome: the repeat gets its first answer or is refused, or `retire` refuses. One slot is sold.
"""

import time

from _limits import must, patiently, said
from defaults import LOST, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nH = 1\nP = 1\nS = 1\n[links]\nH = { P = 20, S = 20 }\nP = { S = 20 }\n[copies.stock]\nP = ["H"]\n'
STANDBY = '[standby]\nP = "S"\n'
REQUEST = "SET tidemark.request_id = 'r1'; UPDATE stock SET sold = sold + 1 WHERE port = 'P' AND v = 1 RETURNING sold"


def sold(more, heir):
    with cluster(CLUSTER + more) as (folder, sites):
        sql(connect(sites["P"]), "CREATE TABLE stock (port text, v integer, sold integer, PRIMARY KEY (port, v))")
        patiently(sites["P"], "INSERT INTO stock VALUES ('P', 1, 0)")
        if [patiently(sites["P"], REQUEST) for _ in range(2)] != [[(1,)]] * 2:
            not_staged("the request and its repeat at the port itself")
        time.sleep(2), must(folder, "fault", "kill", "P"), time.sleep(4)
        done = tidemark(folder, "retire", "P", "--heir", heir, "--yes", *LOST)
        if done.returncode:
            return "refused" if "request id" in done.stderr else failed(said(done)[-300:])
        if "--accept" in done.stdout:
            must(folder, "retire", "P", "--heir", heir, "--yes", "--accept")
        patiently(sites[heir], REQUEST)
        return patiently(sites[heir], "SET tidemark.max_lag = 0; SELECT sold FROM stock WHERE port = 'P'")[0][0]


if (control := sold(STANDBY, "S")) != 1:
    not_staged(f"with the standby as the heir: {control}")
plain, other = sold("", "H"), sold(STANDBY, "H")
verdict(
    2 in (plain, other),
    f"one request sold {plain} with no standby, {other} at an heir beside a living standby, and 1 at the standby",
)
