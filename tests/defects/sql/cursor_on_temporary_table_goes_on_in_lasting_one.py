"""A cursor or a fetch size on a temporary table, as a block's first statement, forgets that table after 256 rows: it fails with
`42P01`, or silently goes on with the rows of a lasting table of the same name.

Class: wrong. It is silent if the first 256 rows are alike, as in a working copy of a table.
Promise: "A cursor has PG's rows and effects, or `0A000`". docs/drivers.md lists among those "computed whole" one "whose
session has counters or temporary tables".
Cause: `begin_calls` (crates/session/src/session/execution.rs) calls `allow_stream` (transaction/streamed.rs), which asks
`program.room()`, before `Runner::begin` has given the new transaction the session's locks, and so its room. The stream then
plans the query again with no room.
Right outcome: on PostgreSQL 15 each cursor gives the temporary table's 2,000 rows.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def fetch_all(table, earlier=None):
    """How many rows have each rate."""
    sql(connection, "BEGIN")
    if earlier:
        sql(connection, earlier)
    sql(connection, f"DECLARE c NO SCROLL CURSOR FOR SELECT id, rate FROM {table} ORDER BY id")
    rows = attempt(connection, "FETCH ALL FROM c")
    sql(connection, "ROLLBACK")
    return rows if isinstance(rows, str) else {rate: sum(it == rate for _, it in rows) for rate in sorted({it for _, it in rows})}


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(
        connection,
        "CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates SELECT n, 100 FROM generate_series(1, 2000) n",
    )
    for table in ("draft", "rates"):
        sql(connection, f"CREATE TEMP TABLE {table} (id int PRIMARY KEY, rate int)")
        sql(connection, f"INSERT INTO pg_temp.{table} SELECT * FROM public.rates")
        sql(connection, f"UPDATE pg_temp.{table} SET rate = 120 WHERE id > 1000")
    wanted = {100: 1000, 120: 1000}
    control = fetch_all("rates", "SELECT count(*) FROM draft")
    if control != wanted:
        not_staged(f"as the block's second statement, the cursor gave {control}")
    seen = fetch_all("rates"), fetch_all("draft")
    verdict(
        seen != (wanted, wanted),
        f"the rates are {wanted}; the cursor gave {seen[0]} beside a lasting table of that name, and {seen[1]} without one",
    )
