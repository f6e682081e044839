"""With no fault, a call that sells at another port, or else joins its own port's waiting list, gets `42501` while a rival takes
the last slot, if its sale begins with an UPDATE.

Either branch writes one owner's rows. The error says that it writes two ports' rows, and is not one that a client retries. The
call has been to the owner once, not eight times.

Class: promise
Promise: docs/transactions.md: "No write fails because its view is too old." docs/forwarding.md, whose own example is "a function
that sells at one port, or else joins a waiting list at another".
Cause: `Guard::writable` (crates/executor/src/guard.rs) sets `has_written_any` before the write is tried, so the very UPDATE that
stops with `NotOwned` counts as an earlier write. `Misplacement::of` (crates/executor/src/forwarded.rs) then says that it is not
the first, and `Transaction::follow` takes the call for one that is split between two sites.
Right outcome: every call is told "sold" or "waiting", as in the control, whose sale begins with an INSERT.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 20, C = 150 }, B = { C = 150 } }
copies.sailings = { A = ["B"], C = ["B"] }
accepts_writes.A = ["B"]
"""
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE orders (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id));
INSERT INTO sailings SELECT 'A', n, 1 FROM generate_series(0, 19) n;
"""
FUNCTION = """CREATE FUNCTION {}(v int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  IF EXISTS (SELECT 1 FROM sailings WHERE port = 'A' AND voyage = v AND free > 0) THEN {}; {}; RETURN 'sold'; END IF;
  INSERT INTO orders (port) VALUES ('B');
  RETURN 'waiting';
END $$"""
UPDATE, INSERT = "UPDATE sailings SET free = free - 1 WHERE port = 'A' AND voyage = v", "INSERT INTO orders (port) VALUES ('A')"


def book_beside_rival(function, voyage):
    rival = pool.submit(attempt, a, f"SELECT {function}({voyage})")
    time.sleep(0.01)
    answer = attempt(b, f"SELECT {function}({voyage})")
    rival.result()
    time.sleep(0.2)
    return answer if isinstance(answer, str) else answer[0][0]


with cluster(TOML, "--memory", "256") as (folder, sites), ThreadPoolExecutor() as pool:
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, SCHEMA)
    sql(a, FUNCTION.format("insert_first", INSERT, UPDATE))
    sql(a, FUNCTION.format("update_first", UPDATE, INSERT))
    time.sleep(3)
    control = [book_beside_rival("insert_first", voyage) for voyage in range(10)]
    if not set(control) <= {"sold", "waiting"}:
        not_staged(f"the control got {control}")
    seen = [book_beside_rival("update_first", voyage) for voyage in range(10, 20)]
    verdict("42501" in seen, f"with the UPDATE first the calls got {seen}, and with the INSERT first {control}")
