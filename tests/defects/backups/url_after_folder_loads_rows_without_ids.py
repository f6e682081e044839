"""`retire` is run with an old folder, and then with the continuous backup. That loads a payment but not its id, so it is made twice.

Class: wrong
Promise: docs/request-ids.md: at most once. docs/lost-port.md: "From the backup come the request ids of the port".
Cause: `open_backup` notes the copies with no backup and with a URL, but not with a folder. Without the note no id is extracted.
Right outcome: one payment. With `control`, the first run has no --backup.
"""

import sys
from pathlib import Path

from _continuous import await_saved, store
from _limits import must, patiently, said
from defaults import cluster, connect, sql, tidemark, verdict

PAY = "SET tidemark.request_id = 'x'; INSERT INTO payments (port) VALUES ('B') RETURNING id"
RETIRE = ["retire", "B", "--heir", "A", "--yes", "--lost"]

with store() as (_, url), cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "{url}"\n') as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, id serial, PRIMARY KEY (port, id))")
    must(folder, "backup", f"{folder}/monday")
    sql(b, PAY), await_saved(url, b), must(folder, "fault", "kill", "B")
    must(folder, *RETIRE, "--give-up-saved-writes", *["--backup", f"{folder}/monday"] * ("control" not in sys.argv))
    if "retire-B.progress" in said(tidemark(folder, *RETIRE, "--backup", url, "--accept")):
        Path(folder, "retire-B.progress").unlink()
    told = said(must(folder, *RETIRE, "--backup", url, "--accept"))
    patiently(sites["A"], PAY)
    rows = patiently(sites["A"], "SELECT id FROM payments WHERE port = 'B'")
verdict(rows != [(1,)], f"after the repeat the payments are {rows}; the last run said: {told}")
