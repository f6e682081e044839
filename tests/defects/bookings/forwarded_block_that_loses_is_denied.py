"""A forwarded block whose answer has changed gets `42501` at COMMIT, and not `40001`, if its statement would now write elsewhere.
So its client does not retry.

Its call has sold the last slot at another port. That slot goes before the COMMIT, so the call would now join its own port's
waiting list. A retry does that, and commits.

Class: promise
Promise: docs/forwarding.md: the owner "runs every statement again, and commits only if each answer is the same. Otherwise the
client gets `40001`."
Cause: crates/executor/src/run.rs, `is_about_ownership`, gives false for every forwarded run. So a call that had succeeded, and
now stops at another owner's row, is no changed answer.
Right outcome: `40001`, as the control gets, whose function only answers "sold out".
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 1
B = 1
[links]
A = { B = 40 }
[accepts_writes]
A = ["B"]
[copies.sailings]
A = ["B"]
"""
SCHEMA = """CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE waiting (port text, voyage int, PRIMARY KEY (port, voyage));
CREATE FUNCTION book(v int, waits bool) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  UPDATE sailings SET free = free - 1 WHERE port = 'A' AND voyage = v AND free > 0;
  IF FOUND THEN RETURN 'sold'; ELSIF NOT waits THEN RETURN 'sold out'; END IF;
  INSERT INTO waiting VALUES ('B', v);
  RETURN 'waiting';
END $$"""


def lose_last_slot(voyage, waits):
    sql(b, "BEGIN")
    if sql(b, f"SELECT book({voyage}, {waits})") != [("sold",)]:
        not_staged("the slot was not sold")
    sql(a, f"UPDATE sailings SET free = 0 WHERE port = 'A' AND voyage = {voyage}")
    return attempt(b, "COMMIT")


with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, SCHEMA)
    sql(a, "INSERT INTO sailings VALUES ('A', 1, 1), ('A', 2, 1)")
    time.sleep(2)
    if (control := lose_last_slot(1, False)) != "40001":
        not_staged(f"the control got {control}")
    seen = lose_last_slot(2, True)
    time.sleep(0.5)
    verdict(seen != "40001", f"its COMMIT got {seen}, the control's {control}, and a retry {attempt(b, 'SELECT book(2, true)')}")
