"""A block whose write has changed nothing then reads another port's row as it was before a change that had been answered, and
commits. There is no fault.

It tries to sell a slot at its own port, finds none, and asks how many the partner has. In one piece, or with the two
statements the other way round, it is never stale.

Class: wrong
Promise: docs/freshness.md: "A transaction that can write sees all that any site had answered before it started. [...] That
also holds for a write that fails or changes nothing, with or without BEGIN." "Each read of another site's rows is covered, or
that site is asked, or the transaction is refused."
Cause: crates/session/src/transaction/states/confirming.rs, `doubt`. It has the leader confirm the copies that were read only
in the run in which the fruitless write is itself answered (`is_fruitless_write`), and not when `has_tried_to_write` is set.
Having written nothing, the block then commits at its snapshot.
Right outcome: each block is shown the number that the partner had answered, or gets `40001` or `55T02`, as in the two
controls.
"""

import time

from defaults import attempt, cluster, connect, sql, verdict

TOML = """[sites]
A = 3
B = 3
[links]
A = { B = 150 }
[copies.sailings]
A = ["B"]
[settings]
late_tables = ["sailings"]
"""
SELL = "UPDATE sailings SET free = free - 1 WHERE port = '%s' AND voyage = 7 AND free > 0"
ASK = "SELECT free FROM sailings WHERE port = 'A' AND voyage = 7"
FORMS = {
    "one piece": [f"{SELL % 'B'}; {ASK}"],
    "read first": ["BEGIN", ASK, SELL % "B", "COMMIT"],
    "write first": ["BEGIN", SELL % "B", ASK, "COMMIT"],
}
TRIES = 10

with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage))")
    sql(a, "INSERT INTO sailings VALUES ('A', 7, 1000)")
    sql(b, "INSERT INTO sailings VALUES ('B', 7, 0)")
    time.sleep(3)
    stale = dict.fromkeys(FORMS, 0)
    for name, texts in list(FORMS.items()) * TRIES:
        answered = sql(a, SELL % "A" + " RETURNING free")
        answers = [attempt(b, text) for text in texts]
        stale[name] += not any(isinstance(answer, str) for answer in answers) and answered not in answers
        time.sleep(0.4)
    verdict(
        any(stale.values()),
        f"of {TRIES} in each form, so many committed with a number that the partner had replaced and answered before they began: {stale}",
    )
