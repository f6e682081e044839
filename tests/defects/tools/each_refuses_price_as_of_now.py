"""`each` refuses a look-up such as `price(id, now())`, whose order does not go by the clock. Only its WHERE does.

Severity: other (a needless 0A000). A regression of 98557287: 6da57b33 runs all three. Its journal lists the first two as a cost.
Promise: docs/scope.md bars only an order or an owner that the clock gives.
Cause: `samples` (crates/sql/src/run/parts.rs:162) suspects every argument in an ORDER BY once any call is given the time. `ClockUse::holds_in`
(plan/clock_use.rs:55) suspects every function once any reads the clock.
Smallest safe fix: say so in docs/scope.md. A real one follows the callee and the argument that the order uses.
Control: a constant in the clock's place.
"""

from _limits import patiently
from defaults import cluster, not_staged, tidemark, verdict

CASES = {
    "n = price(id, {})": "now()",
    "n = price(id, '2099-01-01'), at = {}": "stamp()",
    "at = {} WHERE port = norm('a')": "stamp()",
}
SCHEMA = """CREATE TABLE m (port text, id int, at timestamptz, PRIMARY KEY (port, id));
CREATE TABLE t (port text, id int, n int, at timestamptz, PRIMARY KEY (port, id));
CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
CREATE FUNCTION stamp() RETURNS timestamptz STABLE LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION price(int, timestamptz) RETURNS int STABLE LANGUAGE sql
AS 'SELECT id FROM m WHERE at <= $2 ORDER BY (id = $1) DESC, at DESC, port, id LIMIT 1'"""

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.m]\nA = ["B"]\nB = ["A"]\n') as (folder, sites):
    patiently(sites["A"], SCHEMA)
    for port in "AB":
        patiently(sites[port], f"INSERT INTO t VALUES ('{port}', 1)")
        patiently(sites[port], "TABLE m")
    for it in CASES:
        tidemark(folder, "each", "UPDATE t SET " + it.format("'2099-01-01'")).returncode == 0 or not_staged(
            f"the control of {it} failed"
        )
    refused = [it for it, clock in CASES.items() if tidemark(folder, "each", "UPDATE t SET " + it.format(clock)).returncode]
verdict(bool(refused), f"refused: {refused}")
