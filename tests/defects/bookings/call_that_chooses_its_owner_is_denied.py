"""With no fault, a call that sells at another port, or else joins its own port's waiting list, gets `42501` just after that
port's last slot has gone.

Either branch writes one owner's rows, and may. The error says that it writes two ports' rows, and is not one that a client
retries.

Class: promise
Promise: docs/transactions.md: "No write fails because its view is too old." docs/freshness.md: a transaction that can write
sees all that any site had answered, also "a write that fails". docs/forwarding.md, whose own example is "a function that sells
at one port, or else joins a waiting list at another".
Cause: crates/core/src/leader/commit/scheduler/judging.rs, `judge`, hands back `Stop::NotOwned` without the rule of freshness.
The owner sends the call home, where the same old copy sends it away again, and `Transaction::follow`
(crates/session/src/transaction/route.rs) gives up at a site that it has visited.
Right outcome: every call is told "waiting", as the control's are, which come half a second later.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 1
B = 1
C = 1
[links]
A = { B = 20, C = 150 }
B = { C = 150 }
[accepts_writes]
A = ["B"]
[copies.sailings]
A = ["B"]
[copies.plans]
C = ["B"]
[settings]
late_tables = ["sailings"]
"""
SCHEMA = """CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE plans (port text, voyage int, PRIMARY KEY (port, voyage));
CREATE TABLE waiting (port text, voyage int, PRIMARY KEY (port, voyage));
CREATE FUNCTION book(v int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  UPDATE sailings SET free = free - 1 WHERE port = 'A' AND voyage = v AND free > 0;
  IF FOUND THEN RETURN 'sold'; END IF;
  INSERT INTO waiting VALUES ('B', v);
  RETURN 'waiting';
END $$"""


def book_after_sell_out(voyage, pause):
    sql(a, f"UPDATE sailings SET free = 0 WHERE port = 'A' AND voyage = {voyage}")
    time.sleep(pause)
    answer = attempt(b, f"SELECT book({voyage})")
    return answer if isinstance(answer, str) else answer[0][0]


with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, SCHEMA)
    sql(a, "INSERT INTO sailings SELECT 'A', g, 1 FROM generate_series(0, 19) g")
    time.sleep(3)
    control = [book_after_sell_out(voyage, 0.5) for voyage in range(10)]
    if control != ["waiting"] * 10:
        not_staged(f"the control got {control}")
    seen = [book_after_sell_out(voyage, 0) for voyage in range(10, 20)]
    verdict(
        seen != control,
        f"calls that began after the sell-out was answered got {seen}, and half a second later all were told 'waiting'",
    )
