"""A port saves a write that no holder gets, goes back to an old disk, sends one holder another history, and is lost. `retire --backup URL` leaves out that write.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second.
Cause: `Loss::follows_stream` gives a copy beside a fork no cut, since nothing says which of the histories the backup has.
Right outcome: nothing is accepted, and the refusal's own command brings the saved write to the heir.
"""

import shlex
import shutil
import subprocess

from _continuous import await_saved, store, store_down_for
from _limits import becomes, must, patiently, said
from _lost import RETIRE, UNACCEPTED
from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 50 }\nB.C = 5\n[report_copies.notes]\nB = ["A", "C"]
[backup]\nto = "%s"\n"""
NOTES = "SELECT n FROM notes WHERE port = 'B' ORDER BY n"

with store() as (path, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):

    def send(number, holder):
        patiently(sites["B"], f"INSERT INTO notes VALUES ('B', {number})", 60) == 1 or not_staged("B cannot write")
        becomes(lambda: (number,) in list(patiently(sites[holder], NOTES)), 60) or not_staged(f"{holder} lacks {number}")

    disk, old = sites["B"]["nodes"][0]["data_dir"], f"{folder}/../old"
    sql(connect(sites["B"]), "CREATE TABLE notes (port text, n int, PRIMARY KEY (port, n))"), send(0, "C")
    must(folder, "fault", "kill", "B"), shutil.copytree(disk, old)
    must(folder, "fault", "partition", "A,B", "C"), must(folder, "fault", "start", "B"), must(folder, "resume", "B")
    for number in range(1, 11):
        send(number, "A")
    must(folder, "fault", "partition", "B", "A,C")
    sql(b := connect(sites["B"]), "INSERT INTO notes VALUES ('B', 11)"), await_saved(url, b, "--without=A", "--without=C")
    must(folder, "fault", "kill", "B"), shutil.rmtree(disk), shutil.move(old, disk)
    with store_down_for(path, "B"):
        must(folder, "fault", "partition", "B,C", "A"), must(folder, "fault", "start", "B"), must(folder, "resume", "B")
        send(99, "C"), must(folder, "fault", "kill", "B")
    must(folder, "fault", "heal")
    refused = tidemark(folder, *RETIRE, "--accept")
    "may have had other updates" in said(refused) or not_staged(said(refused))
    is_closed = patiently(sites["A"], "INSERT INTO notes VALUES ('B', 50)", 2) == "55T02"
    saved = []
    for words in (shlex.split(it)[1:] for it in refused.stderr.splitlines() if " restore " in it and "--table" in it):
        subprocess.run([BIN, *words], check=True)
        table = words[words.index("--as") + 1]
        mend = f"INSERT INTO notes SELECT * FROM {table} WHERE port = 'B' ON CONFLICT DO NOTHING"
        saved.append(patiently(sites["A"], UNACCEPTED + mend))
    must(folder, *RETIRE, "--accept", "--give-up-saved-writes")
    rows = patiently(sites["A"], NOTES)
verdict(
    (refused.returncode, is_closed, saved, rows) != (1, True, [1], [(it,) for it in range(12)]),
    f"the heir has {rows}, of which {saved} are from the saved table; the first run said: {said(refused)[-600:]}",
)
