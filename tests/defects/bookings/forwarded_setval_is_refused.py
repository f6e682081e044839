"""A forwarded transaction that calls `setval` gets `55T03`, which names a table by a number and advises a copy of it.

Class: promise
Promise: docs/forwarding.md: "A statement, a function, `DO`, COPY and a block all work, with savepoints, sequences and
RETURNING." "Sequences are drawn there too", at the client's site. "What is not forwarded" does not list `setval`.
Cause: `setval` reads the counter of the client's site, which the owner does not hold.
Right outcome: it would write at two sites, so it gets `0A000`, which says so, and has no effect. A block gets that at its COMMIT.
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
    block = [attempt(a, text) for text in ("BEGIN", *WRITE.format("B", 30).split(";"), "COMMIT")]
    rows = sql(connect(sites["B"]), "SELECT id FROM slots WHERE port = 'B'")
seen = (forwarded, after, next((code for code in block if isinstance(code, str)), None), rows)
verdict(seen != ("0A000", [(12,)], "0A000", []), f"the forwarded write, the next value, a block and the rows: {seen}")
