"""`retire` is first run without `--backup`, and then with the URL. A repeat of a saved request takes effect twice.

Class: wrong
Promise: P73, "A transaction with an id takes effect at most once".
Cause: only a run with `--backup` noted how far the copies went, and without that note no id was loaded.
Right outcome: the repeat gets its first answer.
"""

from _continuous import await_saved, store
from _limits import must, patiently
from defaults import cluster, connect, sql, verdict

BOOK = "SET tidemark.request_id = 'once'; INSERT INTO t VALUES ('B', gen_random_uuid()) RETURNING id"

with store() as (_, url), cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "{url}"\n') as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE t (port text, id uuid, PRIMARY KEY (port, id))")
    first = sql(b, BOOK)
    await_saved(url, b), must(folder, "fault", "kill", "B")
    must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--give-up-saved-writes")
    must(folder, "retire", "B", "--heir", "A", "--yes", "--backup", url, "--accept")
    repeat, rows = patiently(sites["A"], BOOK), patiently(sites["A"], "SELECT id FROM t")
verdict(not first == repeat == rows, f"the first answer was {first}, and the repeat's {repeat}; the heir has {rows}")
