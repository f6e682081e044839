"""With no fault, a booking of two legs needs four tries, if a function locks each leg's sailing and checks another port's row.

For each leg the client reads the sailing, calls the function, and sells. Others sell the same sailings meanwhile. The function can write, but need not.

Severity: one more 40001 than is promised. No row is wrong. A regression of e43be56c: 3572b16b takes three tries.
Promise: docs/guarantees.md, "Without faults, a block commits by its third try, if it uses the same rows each time and its client is prompt".
Cause, by reading: such a call now counts as having changed nothing (crates/executor/src/run.rs:365), so it is confirmed and run again
(crates/session/src/transaction/states.rs:187) before it has queued for its row. The first try loses there. `rows_for_retry` (transaction/mod.rs:514) names
only rows that were queued for or written, so the second try's lease lacks that row, and it loses at the same call.
Right outcome: three tries at most, as in the control, whose function cannot write.
Beyond that, each leg costs one more try, at 3572b16b too, since a try ends at the first row that has changed. Four legs took 6 tries, and the control's 5.
docs/transactions.md may excuse that part: "A retry can lose again if it uses other rows than the try before it".
"""

import threading
import time

from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, verdict

FUNCTION = """CREATE FUNCTION %s(which int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
  PERFORM 1 FROM sailings WHERE port = 'B' AND k = which FOR UPDATE;
  IF EXISTS (SELECT 1 FROM berths WHERE port = 'A' AND k = which AND is_open) THEN RETURN true; END IF;
  %s RETURN false; END $$"""
SELL = "UPDATE sailings SET free = free - 1 WHERE port = 'B' AND k = %d"


def sell():
    connection = connect(sites["B"])
    while not is_over.wait(0.005):
        attempt(connection, f"{SELL % 0}; {SELL % 1}")


def tries(function):
    connection = connect(sites["B"])
    # By then the node has forgotten that such blocks lose.
    time.sleep(2.1)
    for number in range(1, 10):
        legs = [
            [f"SELECT free FROM sailings WHERE port = 'B' AND k = {k}", None, f"SELECT {function}({k})", SELL % k] for k in (0, 1)
        ]
        answers = (attempt(connection, text) if text else time.sleep(0.015) for text in ["BEGIN", *legs[0], *legs[1], "COMMIT"])
        if not (code := next((it for it in answers if isinstance(it, str)), None)):
            return number
        code == "40001" or not_staged(f"a booking got {code}")
        attempt(connection, "ROLLBACK")
    return 10


with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.berths]\nA = ["B"]\n', "--memory", "256") as (
    folder,
    sites,
):
    patiently(
        sites["A"],
        "CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k)); CREATE TABLE berths (port text, k int, is_open bool, PRIMARY KEY (port, k))",
    )
    patiently(
        sites["A"],
        FUNCTION % ("only_checks", "")
        + ";"
        + FUNCTION % ("may_close", "UPDATE sailings SET free = 0 WHERE port = 'B' AND k = which;"),
    )
    (
        patiently(sites["A"], "INSERT INTO berths VALUES ('A', 0, true), ('A', 1, true)"),
        patiently(sites["B"], "INSERT INTO sailings VALUES ('B', 0, 999999), ('B', 1, 999999)"),
    )
    is_over = threading.Event()
    (rival := threading.Thread(target=sell, daemon=True)).start()
    control, seen = ([tries(function) for _ in range(4)] for function in ("only_checks", "may_close"))
    is_over.set(), rival.join()
max(control) <= 3 or not_staged(f"the control took {control} tries")
verdict(max(seen) > 3, f"four bookings took {seen} tries, and the control's took {control}")
