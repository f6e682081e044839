"""A request that is repeated at the lost port's standby takes effect twice, if another holder was ahead of the standby. `retire` calls nothing incomplete.

Class: wrong
Promise: P150, "A standby has all of its port's rows and request ids, so a request that is repeated there takes effect once", and P73.
docs/standby.md: "A terminal can repeat a request at the heir, and it takes effect once."
Cause: request ids go only to the standby (crates/base/src/placement.rs, `place(LayoutId::REQUESTS, ...)` in `Placement::new`), but the takeover
gathers each table from its furthest copy (crates/base/src/placement/losing.rs, crates/core/src/site/tails.rs). So the heir is given the last
transactions' rows without their ids. journal/standby.md takes "fewer ids than are true" for the safe side.
The heir here IS the standby, and the clients use `tidemark.await_standby`. Either of these is enough:
- another holder is nearer to the port than the standby is, and the port is lost under load, with no other fault;
- the standby is the nearest, but is restarting when the port is lost.
Right outcome: each repeat gets its first answer, or runs once, or is refused. No counter is above the number of its requests.
"""

import threading
import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nH = 1\n[links]\nP = {{ S = {}, H = {} }}\nS = {{ H = 140 }}\n[standby]\nP = "S"\n[copies.stock]\nP = ["H"]\n[settings]\norder = ["P", "H", "S"]\n'
TERMINALS = 20


def request(terminal, number):
    return f"SET tidemark.request_id = 'r{terminal}-{number}'; UPDATE stock SET sold = sold + 1 WHERE port = 'P' AND v = {terminal} RETURNING sold"


def oversold(links, stops_standby):
    """Each terminal sells from a row of its own until a request has no sure outcome, and repeats that one at the heir."""
    with cluster(CLUSTER.format(*links), "--memory", "256") as (folder, sites):
        sql(connect(sites["P"]), "CREATE TABLE stock (port text, v integer, sold integer, PRIMARY KEY (port, v))")
        patiently(
            sites["P"], f"INSERT INTO stock SELECT 'P', n, 0 FROM generate_series(0, {TERMINALS - 1}) n ON CONFLICT DO NOTHING"
        )
        sent = [0] * TERMINALS

        def sell(terminal, connection):
            sql(connection, "SET tidemark.await_standby = on")
            for number in range(1, 500):
                time.sleep((terminal * 37 + number * 53) % 100 / 1000)
                sent[terminal] = number
                if not isinstance(attempt(connection, request(terminal, number)), list):
                    return

        threads = [threading.Thread(target=sell, args=(it, connect(sites["P"]))) for it in range(TERMINALS)]
        [thread.start() for thread in threads], time.sleep(3)
        if stops_standby:
            fault(folder, "kill", "S"), time.sleep(0.5)
        fault(folder, "kill", "P"), [thread.join() for thread in threads]
        if stops_standby:
            fault(folder, "start", "S")
        time.sleep(3.5)
        is_incomplete = take_over(folder, "P", "S")
        for terminal in range(TERMINALS):
            patiently(sites["S"], request(terminal, sent[terminal]), limit=3)
        rows = patiently(sites["S"], "SET tidemark.max_lag = 0; SELECT v, sold FROM stock WHERE port = 'P'")
        if not isinstance(rows, list) or len(rows) != TERMINALS or sum(sent) < 2 * TERMINALS:
            not_staged(f"the heir has {rows} after {sum(sent)} requests")
        twice = sum(sold > sent[v] for v, sold in rows)
        return (
            twice,
            f"{twice} of {TERMINALS} repeats took effect twice ({'some' if is_incomplete else 'no'} rows were called incomplete)",
        )


control = oversold((20, 150), stops_standby=False)
if control[0]:
    not_staged(f"with the standby ahead of the holder, {control[1]}")
further, restarted = oversold((150, 20), stops_standby=False), oversold((20, 150), stops_standby=True)
verdict(
    further[0] or restarted[0],
    f"beside a nearer holder, {further[1]}; at a standby that was restarting, {restarted[1]}; at one that was ahead, {control[1]}",
)
