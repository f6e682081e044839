"""A port saves a write that no holder gets, goes back to an old disk, sends one holder another history, and is lost. `retire --backup URL` leaves out that write.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second.
Cause: `Loss::follows_stream` gives a copy beside a fork no cut, since nothing says which of the histories the backup has.
Right outcome: the heir has the saved write, which follows on from the copy that is kept.
"""

import shutil

from _continuous import await_saved, store, store_down_for
from _limits import becomes, must, patiently, said
from _lost import RETIRE
from defaults import cluster, connect, not_staged, sql, verdict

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
    "may have had other updates" in (told := said(must(folder, *RETIRE, "--backup", url, "--accept"))) or not_staged(told)
    rows = patiently(sites["A"], NOTES)
verdict(rows != [(it,) for it in range(12)], f"the heir has {rows}")
