"""Inside BEGIN, a write fails with 23503, raises, or changes nothing, on a row whose replacement another site had answered before the block began.

Class: wrong
Promise: P26, "A transaction that writes sees every write that any site had answered before it began, late tables apart". No table here is late.
docs/freshness.md: "At a holder that was given up on, a transaction that can write waits until the copy has caught up, or gets 55T02."
docs/transactions.md: "A statement that can write never fails, or finds nothing to change, because its view is too old."
Cause: crates/session/src/transaction/states.rs, `Confirming::request`, confirms a fruitless write with `Program::empty()`. That reads no rows, so
`Currency::blocker` (crates/core/src/leader/commit/currency.rs) lets it pass with no assurance, and it returns the holder's present, which is a
link behind the writer's. Once the writer has stopped waiting for the holder, as when the holder's messages do not reach it, nothing closes that gap.
No COMMIT reaches the leader to check the answer, and there is no WARNING. The same statements are right without BEGIN, in the same cut.
Right outcome: each statement inserts its row, or gets 55T01, 55T02 or 40001.
"""

import time

from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 150 }\n[copies.berths]\nA = ["B"]\n[copies.calls]\nB = ["A"]\n[settings]\norder = ["A", "B"]\n'
SCHEMA = """CREATE TABLE berths (port text, v integer, open boolean, PRIMARY KEY (port, v));
CREATE TABLE bookings (port text, v integer, PRIMARY KEY (port, v));
CREATE TABLE calls (port text, v integer, berth_port text, PRIMARY KEY (port, v), FOREIGN KEY (berth_port, v) REFERENCES berths);
CREATE FUNCTION book(n integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
  IF NOT EXISTS (SELECT 1 FROM berths WHERE port = 'A' AND v = n AND open) THEN RAISE 'the berth is not open'; END IF;
  INSERT INTO bookings VALUES ('B', n); RETURN 1;
END $$"""
# Each statement, with the answer that shows that it has missed the berth.
CASES = {
    "changed nothing": ("INSERT INTO bookings SELECT 'B', v FROM berths WHERE port = 'A' AND v = {} AND open", 0),
    "raised": ("SELECT book({})", "P0001"),
    "got 23503": ("INSERT INTO calls VALUES ('B', {}, 'A')", "23503"),
}
TRIES, numbers = 5, iter(range(1, 1000))


def misses(a, b, is_block):
    missed = dict.fromkeys(CASES, 0)
    for case, (text, stale) in list(CASES.items()) * TRIES:
        sql(a, f"INSERT INTO berths VALUES ('A', {(v := next(numbers))}, true)")
        is_block and sql(b, "BEGIN")
        answer, end = attempt(b, text.format(v)), attempt(b, "COMMIT") if is_block else -1
        missed[case] += answer == stale and end == -1
    return missed


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, SCHEMA), time.sleep(1)
    healthy = misses(a, b, is_block=True)
    if tidemark(folder, "fault", "partition", "B", "A", "--one-way").returncode:
        failed("the link could not be cut")
    time.sleep(1.5)
    blocks, whole = misses(a, b, is_block=True), misses(a, b, is_block=False)
if any(healthy.values()) or any(whole.values()):
    not_staged(f"with no cut: {healthy}; without BEGIN: {whole}")
verdict(
    any(blocks.values()),
    f"of {TRIES} blocks each, while B's messages did not reach A: {blocks}; none with no cut, and none without BEGIN",
)
