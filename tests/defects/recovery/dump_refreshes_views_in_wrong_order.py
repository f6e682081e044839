"""`pg_dump` of a materialized view that reads another gives a file that neither PostgreSQL nor `import` can restore, if its name
sorts first.

Class: promise
Promise: docs/moving.md, "Moving out": `pg_dump`, then `psql -v ON_ERROR_STOP=1 -f back.sql`. docs/reports.md: "`pg_dump` has
only its query, and `import` refreshes it."
Cause: `pg_depend` (crates/sql/src/system/tables/relations.rs) does not lead from a materialized view's `pg_rewrite` row to the
materialized views that it reads, so `pg_dump` orders the REFRESHes by name. A function that returns such a view's rows also
comes before the view.
Right outcome: the dump restores, and both views have their rows. The script gives it to `import`, which fails at the same line
as `psql` does. The control has names that sort in the order of their dependence.
"""

import subprocess

from _continuous import said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def moved(inner, outer):
    with (
        cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites),
        cluster("[sites]\nA = 1\n", "--memory", "256") as (new, new_sites),
    ):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE bookings (id integer PRIMARY KEY, voyage integer); INSERT INTO bookings VALUES (1, 7), (2, 7)")
        sql(a, f"CREATE MATERIALIZED VIEW {inner} AS SELECT voyage, count(*) AS sold FROM bookings GROUP BY voyage")
        sql(a, f"CREATE MATERIALIZED VIEW {outer} AS SELECT max(sold) FROM {inner}")
        subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/../back.sql", sites["A"]["dsn"]], check=True)
        done = tidemark(new, "import", f"{folder}/../back.sql")
        return attempt(connect(new_sites["A"]), f"SELECT * FROM {outer}"), said(done)


control, words = moved("sales", "top_sales")
if control != [(2,)]:
    not_staged(f"the control has {control}: {words}")
rows, words = moved("sales", "best_sales")
verdict(rows != control, f"the outer view has {rows}; import said: {words}")
