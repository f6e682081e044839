"""Once a block has written anything, a function or a WITH that can write finds nothing to change, because its view is too old.

Class: wrong
Promise: C101, docs/transactions.md: "A statement that can write never fails, or finds nothing to change, because its view is too old."
docs/freshness.md: "That also holds for a write that fails or changes nothing, with or without BEGIN."
Cause: `is_fruitless_write` (crates/session/src/transaction/local.rs) asks whether the *block* has written, or else goes by a tag of INSERT,
UPDATE or DELETE with 0 rows. A SELECT or DO that has changed nothing has neither. A client that is told "closed" rolls back, so no COMMIT checks it.
Right outcome: each statement books, or gets 55T01, 55T02 or 40001, as it does at the start of a block.
"""

import itertools
import time

from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 50 }\n[copies.berths]\nA = ["B"]\n[copies.bookings]\n'
SCHEMA = """CREATE TABLE berths (port text, v integer, open boolean, PRIMARY KEY (port, v));
CREATE TABLE bookings (port text, v integer, PRIMARY KEY (port, v));
CREATE FUNCTION book(n integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
  IF NOT EXISTS (SELECT 1 FROM berths WHERE port = 'A' AND v = n AND open) THEN RETURN 0; END IF;
  INSERT INTO bookings VALUES ('B', n); RETURN 1;
END $$"""
CASES = {
    "function": "SELECT book({})",
    "WITH": "WITH made AS (INSERT INTO bookings SELECT 'B', v FROM berths WHERE port = 'A' AND v = {} AND open RETURNING 1) SELECT count(*) FROM made",
}
numbers = itertools.count(1)


def answers(has_written):
    got = {}
    for case, text in CASES.items():
        sql(a, f"INSERT INTO berths VALUES ('A', {(v := next(numbers))}, true)")
        b = connect(sites["B"])
        sql(b, "BEGIN")
        has_written and sql(b, f"INSERT INTO bookings VALUES ('B', {-v})")
        got[case] = attempt(b, text.format(v))
        sql(b, "ROLLBACK")
    return got


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    sql(a, SCHEMA), time.sleep(1)
    healthy = answers(True)
    if tidemark(folder, "fault", "partition", "B", "A").returncode:
        failed("the link could not be cut")
    time.sleep(0.3)
    second, first = answers(True), answers(False)
if [(0,)] in [*healthy.values(), *first.values()]:
    not_staged(f"with no cut: {healthy}; as the first statement: {first}")
verdict(
    [(0,)] in second.values(),
    f"in a cut, after another write: {second}; as a block's first statement: {first}; with no cut: {healthy}",
)
