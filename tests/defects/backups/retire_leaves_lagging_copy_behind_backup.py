"""One table's only holder was down when a port was lost. `retire --backup URL` leaves that table as it was then.

Class: loss
Promise: docs/continuous-backups.md: a copy that ends before the port's last saved second gets the later writes from the backup.
Cause: only tables with no copy at all were loaded.
Right outcome: the heir and the holder have both bookings, and the repeat gets its first answer.
"""

from _continuous import await_saved, becomes, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10
[report_copies.kept]\nC = ["A"]\n[report_copies.older]\nC = ["B"]\n[backup]\nto = "%s"\n"""
BOOK = "SET tidemark.request_id = 'r{0}'; INSERT INTO kept VALUES ('C', {0}); INSERT INTO older VALUES ('C', {0}) RETURNING n"


def gets(site, table, count):
    return becomes(lambda: attempt(connect(sites[site]), f"SELECT count(*) FROM {table} WHERE port = 'C'") == [(count,)], 40)


with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    c = connect(sites["C"])
    sql(c, "; ".join(f"CREATE TABLE {it} (port text, n integer, PRIMARY KEY (port, n))" for it in ("kept", "older")))
    sql(c, BOOK.format(1)), gets("B", "older", 1) or not_staged("B has no copy")
    must(folder, "fault", "kill", "B")
    sql(c, BOOK.format(2)), gets("A", "kept", 2) or not_staged("A has no copy")
    await_saved(url, c, "--without", "B")
    must(folder, "fault", "kill", "C"), must(folder, "fault", "start", "B")
    patiently(sites["B"], "INSERT INTO older VALUES ('B', 0)", 60)
    sql(b := connect(sites["B"]), "DELETE FROM older WHERE port = 'B'"), await_saved(url, b, "--without", "C")
    must(folder, "retire", "C", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
    seen = [gets("A", "older", 2) and gets("B", "older", 2), patiently(sites["A"], BOOK.format(2))]
verdict(seen != [True, [(2,)]], f"whether both have the rows, and the repeat's answer: {seen}")
