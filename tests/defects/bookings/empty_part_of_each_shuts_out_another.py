"""With `[accepts_writes]`, a part of `tidemark each` that finds nothing to write uses up the run's id at the owner whose rows it
has read. That owner's part gets 55T06 for good, also under `--resume`.

Class: promise
Promise: docs/scope.md: "If a site fails, the others keep their parts ... Run it again within 24 hours with `--resume` and the
run's id, and no site repeats its part."
Cause: all parts have one request id (`run`, commands/each.rs). A request that writes nothing is sent on to the owners that it
has read (`other_destinations`, crates/executor/src/executor.rs), and is recorded there, although it is a part. It needs no
failure if the empty part is the quicker, as when the owner's part writes a group's rows.
Right outcome: the resumed run ends, and A's row is updated once.
The control has no `[accepts_writes]`.
"""

import re
import time

from _continuous import said
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

STATEMENT = "UPDATE slots SET price = 600 / teu FROM rates WHERE rates.port = 'A' AND slots.price < rates.lowest"


def resumed(section):
    with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.rates]\nA = ["B"]\n' + section, "--memory", "256") as (
        folder,
        sites,
    ):
        a = connect(sites["A"])
        sql(
            a,
            "CREATE TABLE slots (port text, id integer, teu integer, price integer, PRIMARY KEY (port, id)); "
            "CREATE TABLE rates (port text, id integer, lowest integer, PRIMARY KEY (port, id))",
        )
        sql(a, "INSERT INTO rates VALUES ('A', 1, 100); INSERT INTO slots VALUES ('A', 1, 0, 50)")
        sql(connect(sites["B"]), "INSERT INTO slots VALUES ('B', 1, 2, 500)")
        time.sleep(1)
        first = tidemark(folder, "each", STATEMENT)
        if not first.returncode or not (run := re.search(r"Run (\S+)", first.stdout)):
            not_staged(f"A's part did not divide by zero: {said(first)}")
        sql(a, "UPDATE slots SET teu = 2 WHERE port = 'A'")
        done = tidemark(folder, "each", STATEMENT, "--resume", run[1])
        return done.returncode, sql(a, "SELECT price FROM slots WHERE port = 'A'")[0][0], said(done)


control = resumed("")
if control[:2] != (0, 300):
    not_staged(f"the control gave {control}")
code, price, words = resumed('[accepts_writes]\nA = ["B"]\n')
verdict((code, price) != (0, 300), f"the resumed run exited with {code}, and A's price is {price}; it said: {words[:220]}")
