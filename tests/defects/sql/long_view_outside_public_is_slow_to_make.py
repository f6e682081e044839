"""`CREATE VIEW` of a long UNION takes about fifty times as long outside `public`.

Class: promise
Cause: `pin` in crates/sql/src/ddl/texts.rs compiled the whole text again for each name that it tried to qualify.
Right outcome: it takes a few times as long, and the view reads its own schema's table.
The control is the same view in `public`.
"""

import time

from defaults import cluster, connect, failed, sql, verdict

# A column has its table's name, and must not be qualified.
VIEW = "CREATE VIEW all_rates AS " + " UNION ".join(f"SELECT rates + {n} AS rate FROM rates" for n in range(200))


def seconds(schema, rate):
    sql(a, f"SET search_path = {schema}")
    sql(a, f"CREATE TABLE rates (rates int PRIMARY KEY); INSERT INTO rates VALUES ({rate})")
    start = time.monotonic()
    sql(a, VIEW)
    return time.monotonic() - start


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SCHEMA tariffs")
    control, seen = seconds("public", 1), seconds("tariffs", 1000)
    sql(a, "RESET search_path")
    sql(a, "SELECT min(rate), count(*) FROM tariffs.all_rates") == [(1000, 200)] or failed("the view reads other rows")
verdict(seen > 3 + 15 * control, f"it took {seen:.1f} s, and {control:.1f} s in public")
