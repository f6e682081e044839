"""`tidemark each "INSERT ... SELECT"` loses some rows and stores others twice, with no error, if the clock or a setting picks the owner through a condition or an order.

Class: wrong
Promise: docs/scope.md: a statement may not "take an owner from the clock or, in a query, from a setting": it gets 0A000, with no effect.
Cause: crates/sql/src/run/agreement.rs. `conditions` (:57) skips all conditions for Subject::Values, and `node` (:83) lets any stable call pass for
Subject::Rows. So nothing looks at an outer join's condition, or at the order of a DISTINCT ON or a window, although those choose the owner's value.
Right outcome: each of the 100 ids once, or 0A000. Each control has a constant in place of now() or the setting.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[report_copies.t]\nB = ["A"]\n'
IDS, PORTS = "generate_series(1, 100) n", "(VALUES ('A'), ('B')) p (p)"
NOW, SITE = "now()::text", "current_setting('tidemark.site')"
CASES = {
    "LEFT JOIN": (f"SELECT coalesce(p, 'B'), n FROM {IDS} LEFT JOIN (VALUES ('A')) p (p) ON md5(n || {{}}) < '8'", NOW),
    "DISTINCT ON, clock": (f"SELECT DISTINCT ON (n) p, n FROM {IDS}, {PORTS} ORDER BY n, md5(n || p || {{}}), p", NOW),
    "DISTINCT ON, setting": (f"SELECT DISTINCT ON (n) p, n FROM {IDS}, {PORTS} ORDER BY n, p = {{}} DESC, p", SITE),
    "window": (
        f"SELECT p, n FROM (SELECT p, n, row_number() OVER (PARTITION BY n ORDER BY md5(n || p || {{}}), p) r FROM {IDS}, {PORTS}) x WHERE r = 1",
        NOW,
    ),
    "join on the owner": (f"SELECT p, n FROM {IDS} JOIN {PORTS} ON p = {{}}", SITE),
}

with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), []
    sql(a, "CREATE TABLE t (port text, id int, PRIMARY KEY (port, id))")

    def after(query):
        tidemark(folder, "each", "DELETE FROM t", check=True)
        if tidemark(folder, "each", f"INSERT INTO t {query}").returncode == 0:
            return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT count(*), count(DISTINCT id) FROM t")[0]

    for name, (query, trigger) in CASES.items():
        if (found := after(query.format("'A'"))) != (100, 100):
            not_staged(f"the control of {name} gave {found}")
        if (found := after(query.format(trigger))) not in (None, (100, 100)):
            wrong.append(f"{name}: {found[0]} rows with {found[1]} of the 100 ids")
verdict(bool(wrong), "; ".join(wrong) or "each had the effect of one statement, or was refused")
