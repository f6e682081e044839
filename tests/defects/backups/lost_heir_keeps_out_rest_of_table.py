"""An heir is lost when it has loaded only part of a table. `retire --backup URL` leaves out the rest.

Class: loss
Promise: docs/lost-port.md, "a further port is lost": the same --backup loads what is left of both.
Cause: a table came from the first port's backup only if the heir's had none of its rows.
Right outcome: the rest is loaded, and the request confirmed. What an administrator has done to loaded rows, or has added, stays.
"""

from _continuous import await_bases, await_saved, store
from _limits import must, patiently, said
from _lost import UNACCEPTED
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5
[backup]\nto = "%s"\n"""
PAY = "SET tidemark.request_id = 'x'; INSERT INTO dues SELECT 'B', n, n FROM generate_series(1, 6) n"

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):

    def mend(statement):
        patiently(sites["C"], UNACCEPTED + statement) == 1 or not_staged(statement)

    sql(b := connect(sites["B"]), "CREATE TABLE dues (port text, n int, slip int, PRIMARY KEY (port, n), UNIQUE (port, slip))")
    sql(b, PAY), await_saved(url, b), must(folder, "fault", "kill", "B")
    must(folder, *(retire := ["retire", "B", "--heir", "C", "--yes", "--lost"]), "--give-up-saved-writes")
    mend("INSERT INTO dues VALUES ('B', 6, 3)")
    "2 were rejected" in (told := said(tidemark(folder, *retire, "--backup", url))) or not_staged(told)
    mend("UPDATE dues SET slip = 60 WHERE port = 'B' AND n = 6"), mend("UPDATE dues SET slip = 10 WHERE port = 'B' AND n = 1")
    mend("DELETE FROM dues WHERE port = 'B' AND n = 2"), mend("DELETE FROM dues WHERE port = 'B' AND n = 4")
    await_bases(url, connect(sites["C"]), "INSERT INTO dues SELECT 'C', count(*) FROM dues WHERE port = 'C'")
    must(folder, "fault", "kill", "C")
    must(folder, "retire", "C", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept")
    rows, repeat = (patiently(sites["A"], it) for it in ("SELECT n, slip FROM dues WHERE port = 'B' ORDER BY n", PAY))
verdict((rows, repeat) != ([(1, 10), (3, 3), (5, 5), (6, 60)], 6), f"the heir has {rows}, and the repeat gets {repeat}")
