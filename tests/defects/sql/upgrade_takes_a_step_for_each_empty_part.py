"""`upgrade` spends a round trip on each empty table and index, and lists a materialized view's NULL from an outer join as broken.

Class: promise
Promise: docs/upgrading.md: it lists "rows that break" a domain. PostgreSQL lets an outer join give NULL in any column.
Cause: `step` in crates/sql/src/mending.rs took one part, however empty. `proved_conditions` took a view for a table.
Right outcome: a few steps go through every key that there is, and find nothing.
"""

from defaults import cluster, connect, sql, verdict

TABLE = "CREATE TABLE t{0} (id int PRIMARY KEY, teu size); CREATE INDEX ON t{0} (teu);"
VIEW = "CREATE MATERIALIZED VIEW sizes AS SELECT n, teu FROM generate_series(1, 2) n LEFT JOIN t30 ON id = n"

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), "CREATE DOMAIN size AS int NOT NULL CHECK (coalesce(VALUE, 0) > 0)")
    sql(a, "".join(map(TABLE.format, range(60))))
    sql(a, "INSERT INTO t30 VALUES (1, 2); INSERT INTO t59 SELECT n, n FROM generate_series(1, 1500) n")
    sql(a, VIEW)
    steps, place = [], ""
    while rows := sql(a, f"SELECT next_key::text, * FROM tidemark.mend_older_indexes('{place}')"):
        steps.append(rows)
        place = rows[0][0]
broken = [row[2] for rows in steps for row in rows if row[2]]
if broken or len(steps) > 10:
    verdict(True, f"{len(steps)} steps found {broken}")
keys = sum(rows[0][3] for rows in steps)
verdict(keys != 2 * 1501 + 2, f"{len(steps)} steps went through {keys} keys")
