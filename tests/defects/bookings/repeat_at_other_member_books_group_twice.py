"""A terminal that loses its answer and repeats its request at the port's standby, a member of the same group, books twice if the
first try is still on its way there, and both bookings outlive the takeover.

Class: wrong
Promise: docs/guarantees.md: "A transaction with a request id takes effect at most once, across failovers."
docs/request-ids.md: "A repeat that comes too early gets `40003` and does not run: ... at a group's member that has the first
try's writes". Here the member has them before the repeat commits.
Cause: crates/core/src/run/repeats.rs, `find_uses_elsewhere`, looks for the other members' receipts only as the request runs,
and that look is not checked again when it commits.
Right outcome: the group has one booking. The repeat may get the first answer or an error.
In the control the repeat comes a second later.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, verdict

TOML = """[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 150, K = 150 }\nS = { K = 20 }
[groups]\nG = ["P", "S"]\n[standby]\nP = "S"\n[settings]\norder = ["P", "S", "K"]
"""
BOOK = "SET tidemark.request_id = '{0}'; INSERT INTO bookings (grp, customer) VALUES ('G', '{0}') RETURNING id"


def book(customer, pause):
    p, s = connect(sites["P"]), connect(sites["S"])
    # The answer to this one is what the terminal never gets.
    first = pool.submit(attempt, p, BOOK.format(customer))
    time.sleep(pause)
    return attempt(s, BOOK.format(customer)), first.result()


with cluster(TOML, "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:
    patiently(sites["P"], "CREATE TABLE bookings (grp text, id bigserial, customer text, PRIMARY KEY (grp, id))")
    [patiently(sites[it], BOOK.format(it)) for it in "PS"], time.sleep(1)
    told = {customer: book(customer, pause) for customer, pause in (("control", 1), ("ann", 0.02), ("bob", 0.05))}
    time.sleep(1)
    fault(folder, "kill", "P")
    take_over(folder, "P", "S")
    counts = dict(
        patiently(sites["S"], "SET tidemark.max_lag = 0; SELECT customer, count(*) FROM bookings WHERE grp = 'G' GROUP BY 1")
    )
if counts["control"] != 1:
    not_staged(f"the control has {counts['control']} bookings")
verdict(
    max(counts.values()) > 1,
    f"the repeat and the first try got {told}, and the heir has {[counts.get(it) for it in told]} bookings for them",
)
