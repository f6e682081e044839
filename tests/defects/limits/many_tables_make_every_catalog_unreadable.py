"""With about 3,500 tables of 40 columns, every query of `pg_catalog` or `information_schema` gets `54000`, even one for a single
row of `pg_type` or `pg_roles`.

So psql's `\\d` and pg_dump fail too. A schema for each of 100 tenants gets there, and no CREATE TABLE warns of it.

Class: promise
Promise: docs/catalogs.md, "They are read-only tables, which any query can use and any role can read". the drivers, psql and
pg_dump run unchanged. docs/limits.md has no limit on tables or columns in all.
Cause: `Inspector::rows` (crates/sql/src/system/mod.rs) holds `objects.count() * ROW_BYTES` for each system table that a query
names, whichever it is and however few rows it has. Every column of every table is an object, and `ROW_BYTES` is 1,500. So from
about 180,000 that passes a statement's 256 MiB, and a join of several system tables does sooner.
Right outcome: the look-ups answer, as they do in the control with 500 tables.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

COLUMNS = ", ".join(f"c{k} int" for k in range(40))
LOOKUPS = {
    "SELECT typname FROM pg_type WHERE oid = 23": [("int4",)],
    "SELECT count(*) > 0 FROM pg_roles": [(True,)],
    "SELECT relname FROM pg_class WHERE relname = 't1'": [("t1",)],
    "SELECT count(*) FROM information_schema.columns WHERE table_name = 't1'": [(41,)],
}


def failures_with(tables):
    for first in tables[::500]:
        sql(
            connection,
            ";".join(
                f"CREATE TABLE t{k} (id serial PRIMARY KEY, {COLUMNS}); CREATE INDEX ON t{k} (c1)"
                for k in range(first, first + 500)
            ),
        )
    return [answer for text, right in LOOKUPS.items() if (answer := attempt(connection, text)) != right]


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    connection = connect(sites["A"])
    if control := failures_with(range(500)):
        not_staged(f"the control got {control}")
    failures = failures_with(range(500, 4000))
    verdict(bool(failures), f"with 4,000 tables {len(failures)} of {len(LOOKUPS)} look-ups failed {failures}; with 500 none did")
