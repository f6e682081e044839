"""Both members of a group are cut off from its holder, save more writes, and are lost. `retire --backup URL` leaves those out.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the ports' rows as of their last saved second.
Cause: `Placement::can_be_continued` wanted one lost writer, as each backup's last writes were loaded by themselves.
Right outcome: each row is as its last writer left it, whichever that was.
"""

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC.D = 10
[groups]\nG = ["B", "C"]\n[report_copies.seats]\nG = ["A"]\n[backup]\nto = "%s"\n"""
SEATS = "SELECT n, who FROM seats WHERE port = 'G' ORDER BY n"
TAKE = "UPDATE seats SET who = who || '{}' WHERE port = 'G' AND n IN {}"
FREE = "DELETE FROM seats WHERE port = 'G' AND n = {}"
WRITES = [("B", TAKE.format("B", (1, 3))), ("C", TAKE.format("C", (1, 2, 4))), ("C", FREE.format(3))]
WRITES += [("B", TAKE.format("B", (2, 0))), ("B", FREE.format(4))]
WRITES = [(site, f"SET tidemark.request_id = '{number}'; {text}") for number, (site, text) in enumerate(WRITES)]

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    patiently(sites["B"], "CREATE TABLE seats (port text, n integer, who text, PRIMARY KEY (port, n))", 60)
    patiently(sites["B"], "INSERT INTO seats SELECT 'G', n, '' FROM generate_series(1, 5) n", 60)
    becomes(lambda: patiently(sites["A"], SEATS) == [(n, "") for n in range(1, 6)], 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "B,C", "A,D")
    for site, text in WRITES:
        isinstance(patiently(sites[site], text, 60), int) or not_staged(f"{site} cannot write")
    sql(b := connect(sites["B"]), SEATS), await_saved(url, b, "--without", "A", "--without", "D")
    must(folder, "fault", "kill", "B,C")
    print(said(must(folder, "retire", "B", "C", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")))
    repeat, rows = patiently(sites["A"], WRITES[1][1]), patiently(sites["A"], SEATS)
verdict((repeat, rows) != (3, [(1, "BC"), (2, "CB"), (5, "")]), f"a repeat got {repeat}, and the heir has {rows}")
