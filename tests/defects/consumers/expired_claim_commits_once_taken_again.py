"""A block whose claim has expired, and has been held and committed by another worker, commits too if one of its later queries
claims that row again.

Class: wrong
Promise: docs/queues.md: claims of a node that is paused "expire after 10 to 15 s, and a later COMMIT there gets 40001. So two
claimants of one row never both commit on overlapping claims". Here both commit, and the invoice that the row guards is sent
twice.
Cause: crates/executor/src/claims.rs, `make`, and `make` in crates/sql/src/claims.rs write a new claim without checking that
the block still has those of its earlier statements, whose replay (`Claiming::Decided`) looks at no claim. `claims::end` then
finds the row claimed, and is content.
Right outcome: the first worker gets `40001`, at its second query or at COMMIT.
The control has no second query.
"""

import time

from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict

CLAIM = "SELECT id FROM customers WHERE id = {} FOR UPDATE SKIP LOCKED"

with cluster("[sites]\nA = 3\n") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    paused = next(node for node in site["nodes"] if node is not leading)
    second = connect_node(site, leading)
    sql(
        second,
        "CREATE TABLE customers (id integer PRIMARY KEY); INSERT INTO customers VALUES (1), (2); CREATE TABLE sent (customer integer, worker text)",
    )
    firsts = {key: connect_node(site, paused) for key in (1, 2)}
    for key, first in firsts.items():
        sql(first, "BEGIN")
        if sql(first, CLAIM.format(key)) != [(key,)] or sql(second, CLAIM.format(key)) != []:
            not_staged("the first claim was not made")
    tidemark(folder, "fault", "pause", paused["name"]).check_returncode()
    deadline = time.monotonic() + 40
    for key in firsts:
        while sql(second, "BEGIN") and not sql(second, CLAIM.format(key)):
            sql(second, "ROLLBACK")
            time.sleep(0.5)
            if time.monotonic() > deadline:
                tidemark(folder, "fault", "resume", paused["name"])
                not_staged("the claims did not expire")
        sql(second, f"INSERT INTO sent VALUES ({key}, 'second'); COMMIT")
    tidemark(folder, "fault", "resume", paused["name"]).check_returncode()
    time.sleep(3)

    def finish(key, *queries):
        answers = [attempt(firsts[key], text) for text in (*queries, f"INSERT INTO sent VALUES ({key}, 'first')", "COMMIT")]
        errors = [it for it in answers if not isinstance(it, (int, list))]
        return errors[:1], sorted(
            it for (it,) in sql(second, f"SET LOCAL tidemark.max_lag = 0; SELECT worker FROM sent WHERE customer = {key}")
        )

    if (control := finish(1)) != (["40001"], ["second"]):
        not_staged(f"the control gave {control}")
    errors, workers = finish(2, CLAIM.format(2))
verdict(workers != ["second"], f"of two overlapping claimants of one row, {workers} committed; the first one's errors: {errors}")
