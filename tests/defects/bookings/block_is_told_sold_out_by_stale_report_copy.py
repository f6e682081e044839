"""Inside BEGIN, a write that finds no row in a report copy is answered from that copy and commits, although the owner has
answered a write that gave it one.

A reopens a voyage. B, which may write A's rows and has a report copy of them, then sells a slot in a block. The UPDATE changes
no row, or the function says "sold out" from a home table, and COMMIT succeeds. Without BEGIN the same statement goes to A and
sells. It takes no fault, only that B also has a real copy of some table of A's, so that its clock trails A's by a link.

Class: wrong
Promise: docs/freshness.md: "A transaction that can write sees all that any site had answered before it started. [...] That
also holds for a write that fails or changes nothing, with or without BEGIN", and "Report copies are not waited for, because no
write may read them."
Cause: a snapshot may read a report copy until it has written a row, and only a written key sends a block away (`run_or_route`,
crates/session/src/transaction/route.rs). So the fruitless write stays here and is `Confirming`, where `Currency::awaited`
(crates/core/src/leader/commit/currency.rs) passes over every read of `Mode::Report` as waived. So the block moves only to its
own site's clock, and its COMMIT has nothing to replay.
Right outcome: the block sells the slot, as it does on a real copy, or it is refused (`55T03`, `55T02` or `40001`).
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 150 }
[copies.real]
A = ["B"]
[report_copies.report]
A = ["B"]
[accepts_writes]
A = ["B"]
"""
SCHEMA = """
CREATE TABLE real (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE report (port text, voyage int, free int, PRIMARY KEY (port, voyage));
CREATE TABLE home (voyage int PRIMARY KEY, port text, free int);
CREATE FUNCTION book(wanted int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    IF NOT EXISTS (SELECT 1 FROM home WHERE voyage = wanted AND free > 0) THEN RETURN 0; END IF;
    UPDATE home SET free = free - 1 WHERE voyage = wanted;
    RETURN 1;
END $$;
"""
SELL = "UPDATE {table} SET free = free - 1 WHERE port = 'A' AND voyage = {voyage} AND free > 0"
voyages = iter(range(1, 100))


def sell_after_reopening(table, statement, is_block):
    """How many slots B has sold, or the SQLSTATE of its refusal."""
    voyage, seller = next(voyages), connect(sites["B"])
    time.sleep(0.3)
    sql(owner, f"UPDATE {table} SET free = 5 WHERE port = 'A' AND voyage = {voyage}")
    if is_block:
        sql(seller, "BEGIN")
    answer = attempt(seller, statement.format(table=table, voyage=voyage))
    ending = attempt(seller, "COMMIT") if is_block else -1
    return answer if isinstance(answer, str) else ending if ending != -1 else answer[0][0] if isinstance(answer, list) else answer


with cluster(TOML, "--memory", "256") as (folder, sites):
    owner = connect(sites["A"])
    sql(owner, SCHEMA)
    for table in "real", "report", "home":
        sql(owner, f"INSERT INTO {table} (port, voyage, free) SELECT 'A', n, 0 FROM generate_series(1, 99) n")
    time.sleep(1.5)
    controls = {
        "a real copy, in a block": sell_after_reopening("real", SELL, True),
        "a report copy, without BEGIN": sell_after_reopening("report", SELL, False),
        "a home table, without BEGIN": sell_after_reopening("home", "SELECT book({voyage})", False),
    }
    if set(controls.values()) != {1}:
        not_staged(f"the controls sold {controls}")
    seen = {
        "UPDATE of a report copy": [sell_after_reopening("report", SELL, True) for _ in range(4)],
        "function on a home table": [sell_after_reopening("home", "SELECT book({voyage})", True) for _ in range(4)],
    }
    verdict(
        any(0 in sold for sold in seen.values()),
        f"after each reopening had been answered, the controls sold 1 slot, and blocks that committed sold {seen}",
    )
