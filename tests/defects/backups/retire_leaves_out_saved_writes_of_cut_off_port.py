"""A port that could reach the store but not its holders is lost. `retire --backup URL` leaves out what it had saved since.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second.
Cause: `extract_sites` read the backup only as far as the furthest copy, since the copies opened to writers as they were.
Right outcome: the heir gets the later rows too, in the copied tables as in the others. Writers wait for that, and it is done once.
"""

import glob

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[groups]\nG = ["A", "B"]\n[report_copies.notes]\nB = ["A"]
[settings]\norder = ["B", "A"]\n[backup]\nto = "%s"\nbase_every = "3s"\n"""
TABLES = """CREATE TABLE notes (port text, n integer, seat integer, PRIMARY KEY (port, n), UNIQUE (port, seat));
CREATE TABLE ledger (port text, n integer, PRIMARY KEY (port, n), FOREIGN KEY (port, n) REFERENCES notes ON DELETE CASCADE)"""
SELL = "INSERT INTO notes VALUES ('{0}', {1}, {1}); INSERT INTO ledger VALUES ('{0}', {1}) RETURNING n"
ONCE = f"SET tidemark.request_id = 'once'; {SELL.format('B', 4)}"
QUERIES = [f"SELECT * FROM {table} WHERE port IN ('B', 'G') ORDER BY 1, 2" for table in ("notes", "ledger")]
QUERIES += [f"SELECT n FROM notes WHERE port = 'B' AND seat = {seat}" for seat in range(1, 5)]
MEND = "UPDATE notes SET seat = 3 WHERE port = 'B' AND n = 4"

with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(b, TABLES), sql(b, "; ".join(SELL.format(port, n) for port in "BG" for n in (1, 2, 3)))
    becomes(lambda: attempt(a, "SELECT count(*) FROM notes WHERE port = 'B'") == [(3,)], 60) or not_staged("A has no copy")
    patiently(sites["A"], "UPDATE notes SET seat = 9 WHERE port = 'G' AND n = 3") == 1 or not_staged("A cannot write")
    patiently(sites["B"], "UPDATE notes SET seat = seat WHERE port = 'G' AND seat < 9")
    must(folder, "fault", "partition", "A", "B")
    for port in "BG":
        sql(b, f"DELETE FROM notes WHERE port = '{port}' AND n = 1; UPDATE notes SET seat = 1 WHERE port = '{port}' AND n = 2")
    sql(b, "UPDATE notes SET seat = 2 WHERE port = 'B' AND n = 3"), sql(b, ONCE)
    sql(b, "INSERT INTO notes SELECT 'B', n, n FROM generate_series(100, 9000) n")
    bases = len(glob.glob(f"{path}/*/B/*/base/*"))
    becomes(lambda: len(glob.glob(f"{path}/*/B/*/base/*")) > bases + 1, 60) or not_staged("B saves no base")
    await_saved(url, b, "--without", "A")
    sql(b, "BEGIN"), sql(b, MEND)
    wanted = [sql(b, query) for query in QUERIES]
    must(folder, "fault", "kill", "B")
    retire = ["retire", "B", "--heir", "A", "--backup", url, "--yes", "--lost"]
    print(told := said(must(folder, *retire)))
    if f"--backup {url} --yes --accept" not in told:
        verdict(True, "the command that it advises leaves out the backup")
    early = attempt(connect(sites["A"]), MEND)
    patiently(sites["A"], f"SET tidemark.use_unaccepted_rows = on; {MEND}")
    must(folder, *retire, "--accept")
    rows, repeat = [patiently(sites["A"], query) for query in QUERIES], patiently(sites["A"], ONCE)
verdict(
    (early, repeat, rows) != ("55T02", [(4,)], wanted),
    f"an early write got {early}, and a repeat {repeat}; the heir has {[it[:4] for it in rows]}",
)
