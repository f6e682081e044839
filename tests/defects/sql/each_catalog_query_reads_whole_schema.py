"""`pg_dump` takes time in the square of the number of tables, since its query for each sequence makes all the catalogs anew.

Class: promise
Promise: docs/moving.md: `pg_dump` works.
Cause: crates/sql/src/system/mod.rs kept nothing from one statement to the next, and
crates/sql/src/run/dumped_counter.rs compiled every default for each sequence.
Right outcome: only the first such query after a change of the schema is slow, and each session still sees its own state of the schema.
"""

import time

from defaults import cluster, connect, sql, verdict

TABLE = "CREATE TABLE t{0} (id serial PRIMARY KEY, teu int CHECK (teu > 0)); CREATE INDEX ON t{0} (teu);"
SEQUENCE = "SELECT format_type(seqtypid, NULL), seqstart FROM pg_catalog.pg_sequence WHERE seqrelid = {}"
COUNTER = "SELECT last_value, is_called FROM public.t{}_id_seq"
SHOWN = "SELECT string_agg(oid::regclass::text, ' ' ORDER BY relname) FROM pg_catalog.pg_class WHERE relname LIKE 'new_'"


def seconds(query, oid):
    start = time.monotonic()
    sql(dump, query.format(oid))
    return time.monotonic() - start


def expect(what, connection, wanted):
    wrong.extend(f"{what}: {seen}" for _ in range(2) if (seen := sql(connection, SHOWN)[0][0]) != wanted)


with cluster("[sites]\nA = 1\n") as (_, sites):
    a, other, dump, wrong = connect(sites["A"]), connect(sites["A"]), connect(sites["A"]), []
    sql(a, "CREATE TABLE new1 (id int)")
    sql(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    expect("at first", dump, "new1")
    sql(a, "BEGIN; CREATE TABLE new2 (id int)")
    expect("in the block that makes it", a, "new1 new2")
    expect("beside that block", other, "new1")
    sql(a, "COMMIT")
    expect("after it", other, "new1 new2")
    expect("in an older block", dump, "new1")
    expect("after that block's read", other, "new1 new2")
    sql(other, "SET search_path = ''")
    expect("under another path", other, "public.new1 public.new2")
    expect("under the usual one", a, "new1 new2")
    sql(dump, "COMMIT; CREATE TEMP TABLE new3 (id int)")
    expect("with a temporary table", dump, "new1 new2 new3")
    expect("without", a, "new1 new2")

    for first in range(0, 300, 50):
        sql(a, "".join(map(TABLE.format, range(first, first + 50))))
    dump, times = connect(sites["A"]), {}
    for query in SEQUENCE, COUNTER:
        firsts, laters = [], []
        for _ in range(3):
            sql(a, "CREATE TABLE last (id int); DROP TABLE last")
            sql(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET search_path = ''; SET row_security = off")
            firsts.append(seconds(query, 0))
            laters += [seconds(query, number) for number in range(1, 30)]
            sql(dump, "COMMIT")
        times[query[:17]] = round(min(firsts), 4), round(sorted(laters)[len(laters) // 4], 4)
verdict(bool(wrong) or any(3 * later > first for first, later in times.values()), f"{wrong}; first and later seconds: {times}")
