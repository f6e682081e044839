"""Two members of a group are sent one request at nearly the same time, and each adds a row of its own.

Class: wrong
Promise: docs/forwarding.md: attempts that "choose the same owner, from any ports" take effect "once".
Cause: the two share no row, so neither rule made one wait for the other.
Right outcome: one row for each request, whichever member is first, and whether it is a call, a block, a block that has queued for
a row, or a write too large for one entry. Requests under different ids all commit.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import patiently
from defaults import attempt, cluster, connect, sql, verdict

TOML = 'sites = { P = 1, S = 1 }\nlinks.P.S = 120\ngroups.G = ["P", "S"]\n'
ADD = "INSERT INTO bookings SELECT 'G', tidemark.local_site(), {k}, n, repeat('x', 200) FROM generate_series(1, {rows}) n"
FORMS = {
    "call": ["{id}; " + ADD],
    "large": ["{id}; " + ADD],
    "block": ["BEGIN; {id}", ADD, "COMMIT"],
    "queued": [
        "BEGIN; {id}",
        "SELECT n FROM bookings WHERE grp = 'G' AND desk = tidemark.local_site() AND k = 0 AND n = 1 FOR UPDATE",
        ADD,
        "COMMIT",
    ],
}


def send(site, form, k, id):
    values = {"id": f"SET LOCAL tidemark.request_id = '{id}'", "k": k, "rows": 2000 if form == "large" else 1}
    told = (attempt(at[site], text.format(**values)) for text in FORMS[form])
    error = next((it for it in told if isinstance(it, str)), None)
    sql(at[site], "ROLLBACK")
    return error


def race(k, form, order, pause, ids):
    first = pool.submit(send, order[0], form, k, ids[0])
    time.sleep(pause)
    errors = {send(order[1], form, k, ids[1]), first.result()}
    text = f"SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM bookings WHERE grp = 'G' AND k = {k} AND n = 1"
    return patiently(sites["S"], text)[0][0], errors - {None, "40003"}


with cluster(TOML, "--memory", "256") as (_, sites), ThreadPoolExecutor(1) as pool:
    patiently(sites["P"], "CREATE TABLE bookings (grp text, desk text, k int, n int, note text, PRIMARY KEY (grp, k, n, desk))")
    at, wrong = {name: connect(site) for name, site in sites.items()}, {}
    [patiently(site, ADD.format(k=0, rows=1)) for site in sites.values()]
    for k, case in enumerate(itertools.product(FORMS, ["PS", "SP"], [0, 0.04, 0.09]), 1):
        if (seen := race(k, *case, [k, k])) != (1, set()):
            wrong[case] = seen
    for k, form in enumerate(FORMS, 100):
        if (seen := race(k, form, "PS", 0, [k, -k])) != (2, set()):
            wrong[form, "two ids"] = seen
verdict(
    bool(wrong), f"these left other numbers of rows, or got other errors: {wrong}" if wrong else "each request took effect once"
)
