"""With no fault and no other attempt, a block under a request id that finds two owners sold out gets `40003` at COMMIT, if its
port is the standby of one of them.

The error says that the request "has run at" that owner, which has only recorded this very attempt's answer. It is also `40003`
if one of the owners is the other's standby.

Class: promise
Promise: docs/errors.md: `40003` means "a failure inside this site or a cut during DDL, a repeat could not be answered, or the
standby has not confirmed it". docs/forwarding.md: "One that finds nothing to write, under a request id" costs a round trip
"for each owner that it has read", and is refused only "if one is out of reach".
Cause: crates/session/src/transaction/states/forwarding.rs, `ask_sites_about_request_id`, uses the id up at each owner and then
at its own site. By then the first owner's receipt has reached its standby, and `RequestId::look_elsewhere`
(crates/executor/src/request_id.rs) takes it for another attempt's commit.
Right outcome: each commits, as at the control's port, which is nobody's standby.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 1
B = 1
C = 1
D = 1
[links]
A = { B = 60, C = 60, D = 60 }
B = { C = 60, D = 60 }
C = { D = 60 }
[accepts_writes]
"*" = ["*"]
[standby]
B = "C"
[copies.sailings]
A = ["C", "D"]
B = ["C", "D"]
"""
BOOK = "INSERT INTO bookings SELECT '%s', 1 WHERE EXISTS (SELECT 1 FROM sailings WHERE port IN ('A', 'B') AND voyage = 7 AND free > 0)"


def book(port, id):
    c = at[port]
    sql(c, "BEGIN")
    sql(c, f"SET LOCAL tidemark.request_id = '{port}-{id}'")
    if sql(c, BOOK % port) != 0:
        not_staged("it found room")
    return "COMMIT" if (ended := attempt(c, "COMMIT")) == -1 else ended


with cluster(TOML, "--memory", "256") as (folder, sites):
    at = {name: connect(site) for name, site in sites.items()}
    sql(
        at["A"],
        "CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage)); CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))",
    )
    [sql(at[port], f"INSERT INTO sailings VALUES ('{port}', 7, 0)") for port in "AB"]
    time.sleep(3)
    control, seen = ([book(port, id) for id in range(10)] for port in "DC")
    if control != ["COMMIT"] * 10:
        not_staged(f"the control got {control}")
    verdict(seen != control, f"ten requests at the standby got {seen}, and ten at another port {control}")
