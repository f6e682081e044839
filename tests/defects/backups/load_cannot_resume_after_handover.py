"""A load that has stopped cannot go on once its port has been retired. It says that rows of the file "have changed or moved".

Class: promise
Promise: docs/loading.md, "If a load stops": "Run the same command again".
Cause: the progress file knows a batch by its place among one site's rows, and the file was cut by today's sites.
Right outcome: the heir has every row once, also those that a lost port had confirmed and took along. The table has no key that would
refuse a second one.
"""

from concurrent.futures import ThreadPoolExecutor

from _limits import load, must, patiently, said
from defaults import cluster, not_staged, verdict

ROWS = 60_000
TABLE = "CREATE TABLE slots (port text, slot int, kg int, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id))"
COUNT = "SET tidemark.max_lag = 0; SELECT count(*), count(DISTINCT slot) FROM slots WHERE port IN ('A', 'B')"


def rows_after(is_lost):
    with cluster("[sites]\nA = 1\nB = 1\n[links]\nA.B = 20\n", "--memory", "512") as (folder, sites):

        def run(bad):
            lines = (f"{'AB'[n % 2]},{n},{'n/a' if n == bad else 900}\n" for n in range(ROWS))
            return load(folder, "slots", "slots.csv", "port,slot,kg\n" + "".join(lines))

        patiently(sites["A"], TABLE)
        "line 50003" in said(stopped := run(50_001)) or not_staged(said(stopped))
        patiently(sites["B"], "SELECT count(*) > 0 FROM slots WHERE port = 'B'") == [(True,)] or not_staged("B has no rows")
        if is_lost:
            must(folder, "fault", "kill", "B")
        must(folder, "retire", "B", "--heir", "A", "--yes", *["--lost", "--accept"] * is_lost)
        again = run(None)
        return said(again) if again.returncode else patiently(sites["A"], COUNT)


seen = list(ThreadPoolExecutor().map(rows_after, [False, True]))
verdict(seen != [[(ROWS, ROWS)]] * 2, f"after a handover, and after a loss: {seen}")
