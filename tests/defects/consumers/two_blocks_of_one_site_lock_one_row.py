"""With no fault, two blocks on one node hold conflicting locks on a row of their group, and both commit, if one of them is forwarded.

That one writes a home table. The other's lock may be plain or a claim.

Class: wrong
Promise: docs/hot-rows.md: "Of two at one site whose locks conflict as in PostgreSQL, the second to commit gets 40001".
docs/queues.md: "Of a claim and a plain lock that conflict, the second to commit does." Both clients are at B, which writes the row.
Cause: crates/sql/src/run/claims.rs keeps only claims to the member that the client's site uses. A plain lock goes with its block to A,
and each leader knows only its own ended locks (crates/core/src/leader/commit/ended_locks.rs).
Right outcome: one of the two is refused.
The control writes a row of the group instead.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FILE = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ['A', 'B']\n[accepts_writes]\nA = ['B']\nG = ['B']\n"
LOCK = "SELECT id FROM jobs WHERE port = 'G' AND id = 1 FOR UPDATE"
WORK = "INSERT INTO runs VALUES ('G', gen_random_uuid())"

with cluster(FILE) as (folder, sites):
    sql(
        connect(sites["A"]),
        """CREATE TABLE receipts (job integer);
        CREATE TABLE jobs (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO jobs VALUES ('G', 1);
        CREATE TABLE runs (port text, id uuid, PRIMARY KEY (port, id))""",
    )

    def errors(query, clause):
        first, second = connect(sites["B"]), connect(sites["B"])
        answers = [attempt(first, text) for text in ("BEGIN", LOCK, query)]
        answers += [attempt(second, text) for text in ("BEGIN", LOCK + clause, WORK, "COMMIT")] + [attempt(first, "COMMIT")]
        return [it for it in answers if isinstance(it, str)]

    if not all(control := [errors(WORK, clause) for clause in ("", " NOWAIT")]):
        not_staged(f"the control's errors were {control}")
    seen = [errors("INSERT INTO receipts VALUES (1)", clause) for clause in ("", " NOWAIT")]
verdict(not all(seen), f"against a plain lock and a claim the errors were {seen}, and the control's {control}")
