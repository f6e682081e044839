"""After `restore --until` a point before a serial column became bigint, no site can insert into the table.

Class: availability
Promise: docs/continuous-backups.md, sequences after a restore; CHANGELOG.md: "Use `setval` to take one back".
Cause: crates/sql/src/drawing/later.rs, `pass`: a later value beyond the restored maximum is clamped to that, so all below it counts as drawn.
Right outcome: both sites draw ids that were never given, as they do if the later ids fit integer, which is the control.
"""

from _continuous import await_saved, restored, said, store
from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

JUMPS = {"control": 100, "wide": 5_000_000_000}


def book(sites, table):
    return [patiently(sites[it], f"INSERT INTO {table} (port) VALUES ('{it}') RETURNING id") for it in "AB"]


with store() as (_, url):
    with cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA.B = 2\n[backup]\nto = "{url}"\n') as (_, sites):
        a = connect(sites["A"])
        for table in JUMPS:
            sql(a, f"CREATE TABLE {table} (port text, id serial, PRIMARY KEY (port, id))"), book(sites, table)
        early = await_saved(url, a)
        for table, value in JUMPS.items():
            sql(a, f"ALTER SEQUENCE {table}_id_seq AS bigint"), sql(a, f"ALTER TABLE {table} ALTER id TYPE bigint")
            sql(a, f"SELECT setval('{table}_id_seq', {value})"), book(sites, table)
        sql(a, "CREATE TABLE last (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"), await_saved(url, a)
    with restored(url, "--until", early) as (done, _, sites):
        sites or not_staged(said(done))
        control, wide = (book(sites, table) for table in JUMPS)
        patiently(sites["A"], "SELECT setval('wide_id_seq', 10)")
        mended = book(sites, "wide")
        own = patiently(sites["B"], "SELECT setval('wide_id_seq', 1073742000)"), book(sites, "wide")
"2200H" not in control or not_staged(f"the control gave {control}")
verdict("2200H" in wide, f"inserts at A and B: {wide}; after a setval at A: {mended}; and at B: {own}; control: {control}")
