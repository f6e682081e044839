"""Partial, expression and covering indexes are built at every owner and copy, and come back from a backup, a dump and a retirement.

Promise: docs/indexes.md. They used to be refused.
"""

import subprocess

from _continuous import apply
from _limits import becomes, must, patiently
from defaults import attempt, cluster, connect, failed, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB.C = 2\n[report_copies.jobs]\nB = ["A"%s]\n'
SCHEMA = """CREATE TABLE jobs (port text, id int, state text, name text, n int, PRIMARY KEY (port, id));
CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)'"""
ROWS = "INSERT INTO jobs SELECT '{}', i, CASE i % 50 WHEN 0 THEN 'todo' END, 'Job ' || i, i % 700 - {} FROM generate_series(1, 1500) i"
INDEXES = [
    "CREATE INDEX due ON jobs (n) INCLUDE (name) WHERE state = 'todo'",
    "CREATE UNIQUE INDEX named ON jobs (port, folded(name)) WHERE state IS NOT NULL",
    "CREATE INDEX share ON jobs ((1000 / n)) WHERE n <> 0",
]
QUERIES = {
    "SELECT count(*) FROM jobs WHERE port = 'B' AND state = 'todo' AND n = 50": ("due", 3),
    "SELECT id FROM jobs WHERE port = 'B' AND folded(name) = 'job 100' AND state > ''": ("named", 100),
    "SELECT count(*) FROM jobs WHERE port = 'B' AND 1000 / n = 500 AND n = ANY ('{2, 3}')": ("share", 3),
}
TWIN = "INSERT INTO jobs VALUES ('B', 0, 'done', 'JOB 100')"
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


def check(where, site):
    is_ready = "SELECT bool_and(state = 'ready') AND count(*) FILTER (WHERE owner = 'B') = 3 FROM tidemark.indexes"
    expect(f"{where}, built", becomes(lambda: patiently(site, is_ready) == [(True,)], 60), True)
    for query, (index, answer) in QUERIES.items():
        expect(f"{where}, {index}", patiently(site, query), [(answer,)])
        expect(f"{where}, plan", index * (f"using {index}" in str(patiently(site, f"EXPLAIN {query}"))), index)


with cluster(CLUSTER % "") as (folder, sites), cluster(CLUSTER % "") as (restored, restored_sites):
    a, b, c = (connect(sites[name]) for name in "ABC")
    sql(a, SCHEMA), sql(a, ROWS.format("A", -1)), sql(b, ROWS.format("B", 0))
    # C holds none of the rows that break these.
    expect("division", attempt(c, "CREATE INDEX ON jobs ((1 / n))"), "22012")
    expect("duplicate", attempt(c, "CREATE UNIQUE INDEX ON jobs (port, lower(state)) WHERE n = 0"), "23505")
    for index in INDEXES:
        sql(c, index)
    check("owner", sites["B"]), check("copy", sites["A"])
    expect("twin", attempt(b, TWIN), "23505")
    shown = subprocess.run(["psql", sites["A"]["dsn"], "-Xc", r"\d jobs", "-c", r"\d due"], capture_output=True, text=True)
    expect("psql", "btree (n) INCLUDE (name) WHERE state = 'todo'" in shown.stdout and shown.stderr, "")

    # A dropped index is kept up for a while, after its column and its function have gone.
    sql(a, "ALTER TABLE jobs ADD note text; CREATE FUNCTION short(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'")
    sql(a, "CREATE INDEX ON jobs (short(note)); CREATE INDEX ON jobs (lower(note))")
    sql(a, "ALTER TABLE jobs DROP note; DROP FUNCTION short")
    expect("write", attempt(b, "INSERT INTO jobs VALUES ('B', -1); DELETE FROM jobs WHERE port = 'B' AND id = -1"), 1)

    must(folder, "backup", f"{folder}/saved"), must(restored, "restore", f"{folder}/saved")
    check("restored", restored_sites["B"])
    expect("restored twin", attempt(connect(restored_sites["B"]), TWIN), "23505")

    dump = ["pg_dump", "--no-owner", "--schema-only", "-f", f"{folder}/dump.sql", sites["A"]["dsn"]]
    subprocess.run(dump, check=True)
    with cluster("[sites]\nB = 1\n") as (imported, imported_sites):
        must(imported, "import", f"{folder}/dump.sql")
        definitions = "SELECT indexdef FROM pg_indexes WHERE tablename = 'jobs' ORDER BY 1"
        expect("imported", sql(connect(imported_sites["B"]), definitions), sql(a, definitions))

    if (applied := apply(folder, CLUSTER % ', "C"')).returncode:
        failed(applied.stderr)
    check("new copy", sites["C"])
    must(folder, "retire", "B", "--heir", "A", "--yes")
    check("heir", sites["A"])
    expect("heir's twin", patiently(sites["A"], TWIN), "23505")
verdict(bool(wrong), f"these differ: {wrong}")
