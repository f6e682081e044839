"""The heir rewrites a table between two runs of `retire --backup URL`. The second loads none of its last writes, but confirms their ids.

Class: wrong
Promise: docs/request-ids.md: a repeat gets the first answer only if all its writes were kept.
Cause: `tidemark.restore_writes` passed over a key whose table was gone, and the command counted it as loaded.
Right outcome: the command loads the rest, says so, and accepts nothing. The repeat gets 55T07.
"""

import os

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "%s"\n'
TABLES = "CREATE TABLE seats (n integer PRIMARY KEY, fee integer); CREATE TABLE notes (n integer PRIMARY KEY)"
SALE = "SET tidemark.request_id = 'sale'; INSERT INTO seats (n) VALUES (2) RETURNING n"
REWRITE = "SET tidemark.use_unaccepted_rows = on; ALTER TABLE seats ALTER fee TYPE text"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    sql(b := connect(sites["B"]), TABLES), sql(b, "INSERT INTO seats VALUES (1, 1)")
    becomes(lambda: attempt(connect(sites["A"]), "SELECT n FROM seats") == [(1,)], 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "B", "A")
    sql(b, SALE), sql(b, "INSERT INTO notes VALUES (1)")
    await_saved(url, b, "--without", "A")
    must(folder, "fault", "kill", "B")
    retire = ["retire", "B", "--heir", "A", "--yes", "--lost"]
    # So the first run ends after the gathering, before it has loaded a row.
    os.mkdir(progress := f"{folder}/retire-B.progress")
    tidemark(folder, *retire, "--backup", url).returncode or not_staged("the first run has loaded the rows")
    os.rmdir(progress)
    patiently(sites["A"], REWRITE) == -1 or not_staged("the table cannot be rewritten")
    told = said(done := tidemark(folder, *retire, "--backup", url, "--accept"))
    if done.returncode:
        must(folder, *retire, "--accept", "--give-up-saved-writes")
    repeat, notes = patiently(sites["A"], SALE), patiently(sites["A"], "SELECT n FROM notes")
verdict(
    "not 1 last writes" not in told or (repeat, notes) != ("55T07", [(1,)]),
    f"the repeat got {repeat}, and the other table has {notes}; retire says: {told}",
)
