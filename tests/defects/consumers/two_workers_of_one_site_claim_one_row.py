"""With no fault, two workers on one node are given the same row of their group by SKIP LOCKED, and both commit, if one of them
has first read a home table's local copy.

Class: wrong
Promise: docs/queues.md: "workers on any node get different rows", and "two claimants of one row never both commit on
overlapping claims". Only workers at two members of a group are excepted, and both of these are at B, which writes the row
itself. If A accepts no writes from B, the first worker gets `55T03` for its report copy.
Cause: crates/session/src/transaction/route.rs, `follow`, takes the leader's `Stop::NotHeld` for the report copy as a guess
that the block belongs at A. `claim_row` (sql/src/run/claims.rs) lets A claim the group's row there, among A's claims, which
B's other workers never see.
Right outcome: the two get different rows, or one of them is refused.
The control reads no home table.
"""

import contextlib

from defaults import attempt, cluster, connect, not_staged, sql, verdict

FILE = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ['A', 'B']\n[accepts_writes]\nA = ['B']\nG = ['B']\n"
CLAIM = "SELECT id FROM jobs WHERE port = 'G' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"

with cluster(FILE) as (folder, sites):
    sql(
        connect(sites["A"]),
        """CREATE TABLE options (id integer PRIMARY KEY); INSERT INTO options VALUES (1);
        CREATE TABLE jobs (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO jobs VALUES ('G', 1), ('G', 2)""",
    )

    def run(first_query):
        with contextlib.closing(connect(sites["B"])) as first, contextlib.closing(connect(sites["B"])) as second:
            sql(first, "BEGIN")
            sql(first, first_query)
            sql(second, "BEGIN")
            return [attempt(worker, CLAIM) for worker in (first, second)], [
                attempt(worker, "COMMIT") for worker in (first, second)
            ]

    if (control := run("SELECT 1")) != ([[(1,)], [(2,)]], [-1, -1]):
        not_staged(f"the control gave {control}")
    rows, commits = run("SELECT * FROM options")
verdict(rows == [[(1,)], [(1,)]], f"two workers at B were given {rows}; {commits.count(-1)} COMMITs had no error")
