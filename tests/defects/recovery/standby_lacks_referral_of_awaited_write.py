"""A forwarded request that was answered under `await_standby` takes effect a second time at its port's heir, if that standby was
out of reach and the repeat chooses another owner.

Class: wrong
Promise: docs/forwarding.md: attempts that "are sent to the same port or its heir, whichever owners they choose" take effect
"once"; only a dump and "a port that is lost without a standby" forget where ids were sent. docs/standby.md: "A terminal can
repeat a request at the heir, and it takes effect once", and under "Losing nothing", `await_standby`.
Cause: the port logs its referral with `awaits_standby`, but `resume` (crates/session/src/transaction/states/referring.rs)
never looks whether the standby was absent, and forwards the commit all the same. Without `await_standby` nothing waits at all.
So the write outlives the port, and the record of where its id went does not.
Right outcome: one booking. The first attempt may instead be refused, or get 40003 as a local write does, while the port's
standby is away. The control never cuts the standby off.
"""

import time

from _continuous import said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = (
    "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }\n"
    '[standby]\nA = "C"\nB = "D"\nC = "D"\nD = "B"\n[accepts_writes]\n"*" = ["*"]\n[home_copies.desk]\nD = ["*"]\n'
)
REQUEST = "SET tidemark.await_standby = on; SET tidemark.request_id = 'box-17'; INSERT INTO bookings SELECT port, 17 FROM desk RETURNING port"


def answers_and_bookings(is_cut):
    with cluster(FILE, "--memory", "256") as (folder, sites):
        d = connect(sites["D"])
        sql(
            d,
            "CREATE TABLE bookings (port text, box integer, PRIMARY KEY (port, box)); CREATE TABLE desk (id integer PRIMARY KEY, port text)",
        )
        sql(d, "INSERT INTO desk VALUES (1, 'B')")
        time.sleep(1)
        if is_cut:
            tidemark(folder, "fault", "partition", "C", "rest").check_returncode()
        time.sleep(1)
        first = attempt(connect(sites["A"]), REQUEST)
        time.sleep(1)
        tidemark(folder, "fault", "kill", "A").check_returncode()
        time.sleep(0.5)
        tidemark(folder, "fault", "heal").check_returncode()
        time.sleep(4)
        done = tidemark(folder, "retire", "A", "--heir", "C", "--lost", "--yes", "--accept", "--timeout", "40")
        if done.returncode:
            not_staged(said(done))
        sql(d, "UPDATE desk SET port = 'D'")
        time.sleep(1)
        repeat = attempt(connect(sites["C"]), REQUEST)
        rows = [sql(connect(sites[it]), f"SET tidemark.max_lag = 0; SELECT * FROM bookings WHERE port = '{it}'") for it in "BD"]
        return first, repeat, sum(rows, [])


control = answers_and_bookings(False)
if control[2] != [("B", 17)]:
    not_staged(f"the control gave {control}")
first, repeat, rows = answers_and_bookings(True)
verdict(
    len(rows) > 1,
    f"the request was answered with {first} and its repeat with {repeat}; the bookings are {rows}, and {control[2]} in the control",
)
