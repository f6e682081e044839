"""A forwarded transaction that calls `setval` gets `55T03`, which names a table by a number and advises a copy of it.

Class: promise
Promise: docs/forwarding.md: "A statement, a function, `DO`, COPY and a block all work, with savepoints, sequences and
RETURNING." "Sequences are drawn there too", at the client's site. "What is not forwarded" does not list `setval`.
Cause: `setval` reads the counter of the client's site, which the owner does not hold.
Right outcome: it commits, and the client's site goes on from that value.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 2\n[accepts_writes]\nB = ["A"]\n'
WRITE = "SELECT setval('numbers', {1}); INSERT INTO slots VALUES ('{0}', nextval('numbers')) RETURNING id"

with cluster(TOML) as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SEQUENCE numbers; CREATE TABLE slots (port text, id int, PRIMARY KEY (port, id))")
    if (control := attempt(a, WRITE.format("A", 10))) != [(11,)]:
        not_staged(f"a local write gave {control}")
    forwarded, after = attempt(a, WRITE.format("B", 20)), sql(a, "SELECT nextval('numbers')")
verdict((forwarded, after) != ([(21,)], [(22,)]), f"the forwarded write gave {forwarded}, and the next value was {after}")
