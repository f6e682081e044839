"""After a `REFRESH MATERIALIZED VIEW` by a session whose scope is `'own'`, a reader under `'all'` is shown one port's total as
the whole network's.

Class: wrong
Promise: docs/scope.md: under `'all'` a statement means "Every owner's rows, as in PostgreSQL", and "A function or a view runs
under its caller's scope". docs/reports.md: materialized views "mean what they do in PostgreSQL 15". Neither page says that a
refresh keeps its session's scope for every reader.
Cause: crates/sql/src/run/derived.rs, `refresh`, runs the view's query under the session's scope, where a CHECK runs under
`'all'` and DROP COLUMN gets `55T03`.
Right outcome: the view has both ports' rows, or the refresh is refused.
The control refreshes under `'all'`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies.bookings]\nB = ["A"]\n'


def refreshed_under(scope):
    job = connect(sites["A"])
    sql(job, f"SET tidemark.scope = '{scope}'")
    done = attempt(job, "REFRESH MATERIALIZED VIEW total")
    return done, sql(a, "SET tidemark.scope = 'all'; SET tidemark.max_lag = 0; SELECT n FROM total")[0][0]


with cluster(TOML, "--memory", "128") as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))")
    sql(a, "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM bookings")
    sql(a, "INSERT INTO bookings VALUES ('A', 1), ('A', 2)")
    sql(connect(sites["B"]), "INSERT INTO bookings VALUES ('B', 1), ('B', 2), ('B', 3)")
    control, (done, count) = refreshed_under("all"), refreshed_under("own")
if control[1] != 5:
    not_staged(f"the control has {control}")
verdict(
    count != 5,
    f"after the refresh under 'own', which {'got ' + done if isinstance(done, str) else 'succeeded'}, a reader under 'all' counts {count} of the 5 bookings",
)
