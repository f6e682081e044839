"""A COPY that is still receiving its data when a column is replaced commits its fields into other columns, even under HEADER MATCH.

Class: wrong
Promise: docs/migrations.md: to replace a column, copy it and drop it in one transaction. "That misses no write: each is before it, or
finds the column gone." docs/sql.md: a statement that succeeds has PostgreSQL's effects. No serial order gives this one: before the
migration the row is right, and after it the header does not match.
Cause: crates/session/src/session/simple.rs, gather_copy, binds the names for HEADER MATCH and FORCE_NULL when the COPY begins, but its
call has only the text `COPY t FROM STDIN` and the types. That is compiled anew once all data has come, and nothing compares its columns
with those that were bound. Any change that leaves the same list of types passes: a replaced column, exchanged names, a replaced table.
Right outcome: the row has origin SGSIN and destination NLRTM, or the COPY fails.
"""

import time

import psycopg
from defaults import cluster, connect, not_staged, sql, verdict

MIGRATION = """ALTER TABLE {0} ADD origin_code text; UPDATE {0} SET origin_code = upper(origin);
               ALTER TABLE {0} DROP origin; ALTER TABLE {0} RENAME origin_code TO origin"""


def load(site, table, migrates_midway):
    a = connect(site)
    sql(a, f"CREATE TABLE {table} (id integer PRIMARY KEY, origin text, destination text)")
    try:
        with psycopg.connect(site["dsn"], autocommit=True) as loader:
            with loader.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER MATCH)") as copy:
                copy.write("id,origin,destination\n1,SGSIN,NLRTM\n")
                time.sleep(0.2)
                if migrates_midway:
                    sql(a, MIGRATION.format(table))
    except psycopg.Error as error:
        return error.sqlstate
    if not migrates_midway:
        sql(a, MIGRATION.format(table))
    return sql(a, f"SELECT origin, destination FROM {table}")


with cluster("[sites]\nA = 1\n") as (_, sites):
    control, seen = load(sites["A"], "calm", False), load(sites["A"], "migrated", True)
if control != [("SGSIN", "NLRTM")]:
    not_staged(f"with the migration afterwards, origin and destination were {control}")
verdict(isinstance(seen, list) and seen != control, f"the file has origin and destination {control}, and the table {seen}")
