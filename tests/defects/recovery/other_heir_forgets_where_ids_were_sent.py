"""A forwarded request takes effect twice if its port, which has a standby, is retired as lost to an heir that is not that
standby, and the repeat at the heir chooses another owner.

Class: wrong
Promise: docs/forwarding.md: attempts that "are sent to the same port or its heir, whichever owners they choose" take effect
"once"; only a dump and "a port that is lost without a standby" forget where ids were sent. docs/standby.md: "With another heir
the rows and request ids are kept too, but they must first be sent there."
Cause: a loss gathers only users' tables (crates/base/src/placement/losing.rs), so the standby's copy of the port's
`LayoutId::REQUESTS` rows never goes to another heir. That learns ids from the receipts that come with rows, and a referral
(crates/executor/src/referral.rs) leaves no receipt. So `referral::standing` finds nothing there.
Right outcome: the repeat gets the first answer, or is refused. There is one booking.
The control makes the standby the heir.
"""

import time

from _continuous import said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = (
    "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }\n"
    '[standby]\nA = "C"\n[accepts_writes]\n"*" = ["*"]\n[home_copies.desk]\nD = ["*"]\n'
)
REQUEST = "SET tidemark.request_id = 'box-17'; INSERT INTO bookings SELECT port, 17 FROM desk RETURNING port"


def answers_and_bookings(heir):
    with cluster(FILE, "--memory", "256") as (folder, sites):
        d = connect(sites["D"])
        sql(
            d,
            "CREATE TABLE bookings (port text, box integer, PRIMARY KEY (port, box)); CREATE TABLE desk (id integer PRIMARY KEY, port text)",
        )
        sql(d, "INSERT INTO desk VALUES (1, 'B')")
        time.sleep(1)
        first = sql(connect(sites["A"]), REQUEST)
        sql(d, "UPDATE desk SET port = 'D'")
        time.sleep(3)
        tidemark(folder, "fault", "kill", "A").check_returncode()
        time.sleep(4)
        done = tidemark(folder, "retire", "A", "--heir", heir, "--lost", "--yes", "--timeout", "40")
        if done.returncode:
            not_staged(said(done))
        repeat = attempt(connect(sites[heir]), REQUEST)
        rows = [sql(connect(sites[it]), f"SET tidemark.max_lag = 0; SELECT * FROM bookings WHERE port = '{it}'") for it in "BD"]
        return first, repeat, sum(rows, [])


control = answers_and_bookings("C")
if control[2] != [("B", 17)]:
    not_staged(f"the control gave {control}")
first, repeat, rows = answers_and_bookings("D")
verdict(
    len(rows) != 1,
    f"the request was answered with {first} and its repeat with {repeat}; the bookings are {rows}, and {control[2]} in the control",
)
