"""`tidemark each` accepts an INSERT whose LIMIT picks other rows at each site, and so stores more rows than the limit.

Class: wrong
Promise: docs/scope.md: "a statement whose parts could bear on each other gets `0A000` at every site, with no effect".
Cause: crates/sql/src/run/agreement.rs does not ask whether the order under a LIMIT is full, nor whether its condition is the same at every site.
Right outcome: one row, or 0A000. The control has a full order.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n" + "".join(
    f'[copies.{t}]\nA = ["B"]\nB = ["A"]\n' for t in ("old", "new")
)
COPY = "INSERT INTO new SELECT port, id FROM"
WITH_TIES = [
    "UPDATE new SET id = (SELECT random() * 9)",
    "UPDATE new SET id = r FROM random() r",
    f"{COPY} old LIMIT 1",
    f"{COPY} old ORDER BY id OFFSET 1",
    f"{COPY} old UNION SELECT port, id + 1 FROM old ORDER BY 2 LIMIT 1",
    f"{COPY} (SELECT DISTINCT ON (id) * FROM old) s",
    f"{COPY} (SELECT *, row_number() OVER (ORDER BY id) n FROM old) s WHERE n = 1",
    "INSERT INTO new SELECT port, row_number() OVER () FROM old",
    "DELETE FROM new WHERE (port, id) IN (SELECT port, id FROM old LIMIT 1)",
]
WITHOUT_TIES = [
    "INSERT INTO new SELECT port, random() * 9 FROM old ORDER BY port, id LIMIT 1",
    f"{COPY} old WHERE port = 'A' ORDER BY id LIMIT 1",
    f"{COPY} old UNION SELECT port, id + 1 FROM old ORDER BY 2, 1 LIMIT 1",
    f"{COPY} (SELECT DISTINCT ON (id) * FROM old ORDER BY id, port) s",
    f"{COPY} (SELECT *, rank() OVER (ORDER BY id) n FROM old) s WHERE n = 1",
    f"{COPY} (SELECT *, row_number() OVER (PARTITION BY port) n FROM old) s WHERE n = 1",
    f"{COPY} old WHERE EXISTS (SELECT 1 FROM old LIMIT 1)",
    "INSERT INTO new SELECT DISTINCT ON (port) * FROM old",
    "INSERT INTO new SELECT port, row_number() OVER (PARTITION BY port) FROM old",
    "INSERT INTO new SELECT port, count(*) FROM old GROUP BY port ORDER BY port LIMIT 1",
    "UPDATE new SET id = (SELECT id FROM old WHERE old.port <> new.port LIMIT 1)",
]

with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    for table in ("old", "new"):
        sql(a, f"CREATE TABLE {table} (port text, id int, PRIMARY KEY (port, id))")
    tidemark(folder, "each", "INSERT INTO old VALUES ('A', 1), ('B', 1)", check=True)

    def stored(order):
        tidemark(folder, "each", "DELETE FROM new", check=True)
        tidemark(folder, "each", f"INSERT INTO new SELECT port, id FROM old {order} LIMIT 1")
        return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*) FROM new")[0][0]

    if stored("ORDER BY port, id") != 1:
        not_staged("the control did not store one row")
    counts = {
        order: stored(order) for order in ("", "ORDER BY id", "GROUP BY 2, 1", "WHERE port >= current_setting('tidemark.site')")
    }

    def is_refused(statement):
        tidemark(folder, "each", "DELETE FROM new", check=True)
        done = tidemark(folder, "each", statement)
        if done.returncode and "under `tidemark each`" not in done.stdout + done.stderr:
            not_staged(done.stdout + done.stderr)
        return bool(done.returncode)

    misjudged = [it for it in WITH_TIES + WITHOUT_TIES if is_refused(it) != (it in WITH_TIES)]
verdict(max(counts.values()) > 1 or misjudged, f"LIMIT 1 stored {counts}; misjudged: {misjudged}")
