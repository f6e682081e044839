"""As in dropped_copy_keeps_out_saved_writes, but the holder has had a later write to another table.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second.
Cause: a port that has settled leaves a dropped copy out of its records, so the end of the stream was no cut for that copy.
Right outcome: the heir has the rows as the port saved them.
"""

import pathlib
import subprocess

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from _steps import has_logged, resume_under, take_turns
from defaults import BIN, cluster, connect, not_staged, sql, status, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10
[settings]\nadmin_sites = ["A"]\norder = ["B", "A", "C"]\n[backup]\nto = "%s"\n[report_copies.notes]\nB = ["A"]\n"""
COPY = '[report_copies.seats]\nB = ["A"]\n'
SEATS = "SELECT n, who FROM seats WHERE port = 'B' ORDER BY n"

with store() as (_, url), cluster(CLUSTER % url + COPY) as (folder, sites):

    def is_past_copy():
        end = status(folder, "A")["nodes"][0]["placement"]["stream_ends"]["B"]
        return end["record"] > end["record_of_dropped"]

    patiently(sites["A"], "CREATE TABLE seats (port text, n integer, who text, PRIMARY KEY (port, n))", 60)
    patiently(sites["A"], "CREATE TABLE notes (port text, n integer, PRIMARY KEY (port, n))", 60)
    becomes(lambda: patiently(sites["B"], "INSERT INTO notes VALUES ('B', 1)") == 1, 60)
    becomes(lambda: patiently(sites["B"], "INSERT INTO seats VALUES ('B', 1, ''), ('B', 2, '')") == 2, 60)
    becomes(lambda: patiently(sites["A"], SEATS) == [(1, ""), (2, "")], 60) or not_staged("A has no copy")
    (file := pathlib.Path(folder, "../next.toml")).write_text(CLUSTER % url)
    must(folder, "fault", "slow", "C", "300")
    with subprocess.Popen([BIN, "apply", file, "--dir", folder]) as command:
        try:
            becomes(lambda: has_logged(sites["A"], "stage="), 60, 0.01)
            take_turns(sites, ["AB", "C"], lambda: has_logged(sites["A"], 'stage="switch"'))
        finally:
            command.kill()
    resume_under(folder, sites, ["AB", "C"], "partition", "C", "A,B")
    patiently(sites["B"], "INSERT INTO notes VALUES ('B', 2)", 60) == 1 or not_staged("B cannot write")
    becomes(is_past_copy, 60) or not_staged("A has no later record")
    must(folder, "fault", "partition", "B", "A,C")
    not has_logged(sites["A"], 'stage="settled"') or not_staged("the copy is gone")
    write = "DELETE FROM seats WHERE port = 'B' AND n = 1; UPDATE seats SET who = 'saved' WHERE port = 'B'"
    patiently(sites["B"], write, 60) == 1 or not_staged("B cannot write")
    sql(b := connect(sites["B"]), SEATS), await_saved(url, b, "--without", "A", "--without", "C")
    must(folder, "fault", "kill", "B")
    print(said(must(folder, "retire", "B", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")))
    rows = patiently(sites["A"], SEATS)
verdict(rows != [(2, "saved")], f"the heir has {rows}")
