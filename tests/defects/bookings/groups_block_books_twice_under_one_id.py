"""An ORM's booking of a group's row takes effect twice under one request id, if one attempt is forwarded and the other runs at
another member of the group.

Both choose the same owner, a second apart, and there is no fault. The first attempt has arrived, and they share the row. The
repeat is shown 49 where the first was shown 50, so it writes 48, and commits. With `free = free - 1` the repeat is refused.

Class: wrong
Promise: docs/forwarding.md: attempts that "choose the same owner, from any ports" take effect "once". docs/request-ids.md:
"Nothing that is sent under a used id has any effect", and a repeat "at a group's member that has the first try's writes to the
group's rows" does not run.
Cause: `RequestId::look_elsewhere` (crates/executor/src/request_id.rs) finds the first attempt's receipt, but at COMMIT
compares whole blocks, with their values. So a repeat that has computed another number is another request, which "is no
obstacle". At the first query the receipt is not looked for.
Right outcome: the repeat gets `55T05`, `55T06` or `40003`, and 49 are left, as in the controls.
"""

import time

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
C = 1
[links]
A = { B = 20, C = 20 }
B = { C = 20 }
[groups]
G = ["A", "C"]
[copies.pools]
G = ["B"]
[accepts_writes]
G = ["B"]
"""
kinds = iter(range(10))


def book(site, kind, computes):
    connection, row = connect(sites[site]), f"WHERE grp = 'G' AND kind = {kind}"
    try:
        sql(connection, "BEGIN")
        sql(connection, f"SELECT tidemark.request_id('booking-{kind}')")
        [(free,)] = sql(connection, f"SELECT free FROM pools {row}")
        sql(connection, f"UPDATE pools SET free = {free - 1 if computes else 'free - 1'} {row}")
        sql(connection, "COMMIT")
        return "booked"
    except psycopg2.Error as error:
        return error.pgcode


def repeat(first, second, computes):
    """What the repeat is told, and how many are left of 50."""
    kind = next(kinds)
    if (answer := book(first, kind, computes)) != "booked":
        not_staged(f"a first attempt got {answer}")
    time.sleep(1)
    return book(second, kind, computes), sql(
        member, f"UPDATE pools SET free = free WHERE grp = 'G' AND kind = {kind} RETURNING free"
    )[0][0]


with cluster(TOML, "--memory", "256") as (folder, sites):
    member = connect(sites["A"])
    sql(
        member,
        "CREATE TABLE pools (grp text, kind int, free int, PRIMARY KEY (grp, kind)); INSERT INTO pools SELECT 'G', n, 50 FROM generate_series(0, 9) n",
    )
    time.sleep(1)
    # B's writes go to one of the two members, so each pair is tried with both.
    pairs = [("B", "A"), ("B", "C"), ("A", "B"), ("C", "B")]
    controls = [repeat(*pair, False) for pair in pairs]
    if any(left != 49 for _, left in controls):
        not_staged(f"the controls gave {controls}")
    seen = {" then ".join(pair): repeat(*pair, True) for pair in pairs}
    verdict(
        any(left != 49 for _, left in seen.values()),
        f"one booking was sent twice under its id, and gave {seen}; with free - 1 all left 49",
    )
