"""A compare-and-set succeeds on a row that has been changed since, if that change also gave it to a group. The change is overwritten.

Class: wrong (a lost update, with no fault)
Promise: docs/tables.md: `_version` "is higher by one after each transaction that changes the row. So UPDATE ... WHERE _version = $1 is a compare-and-set",
and "a new row starts above every version that its key ever had".
Cause: versions go by the stored key, and `arrange_key` (crates/sql/src/ddl/ownership.rs:134) puts the owner into that although it is outside the
primary key. So the same primary key starts again from the new owner's floor.
Right outcome: the stale UPDATE changes no row. The control's first change leaves the owner alone.
"""

from defaults import cluster, connect, not_staged, sql, verdict


def stale_update(change):
    [(booking, version)] = sql(first, "INSERT INTO bookings (customer) VALUES ('nobody') RETURNING id, _version")
    unchanged = f"WHERE id = {booking} AND _version = {version}"
    assert sql(first, f"UPDATE bookings SET {change} {unchanged}") == 1
    return sql(second, f"UPDATE bookings SET customer = 'second' {unchanged} RETURNING port, customer, _version")


with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\nG = ["A", "B"]\n') as (_, sites):
    first, second = connect(sites["A"]), connect(sites["A"])
    sql(first, "CREATE TABLE bookings (id bigserial PRIMARY KEY, port text, customer text) WITH (tidemark.owner_column = 'port')")
    if control := stale_update("customer = 'first'"):
        not_staged(f"the control changed {control}")
    found = stale_update("customer = 'first', port = 'G'")
    [(booking, start)] = sql(first, "INSERT INTO bookings (customer) VALUES ('nobody') RETURNING id, _version")
    versions = []
    for ports in ["G", "A", "GG", "AG", "AGA", "A", "G"]:
        sql(first, "BEGIN")
        moves = [f"UPDATE bookings SET port = '{port}' WHERE id = {booking} RETURNING _version" for port in ports]
        shown = {sql(first, move)[0][0] for move in moves}
        sql(first, "COMMIT")
        versions += shown | {sql(first, f"SELECT _version FROM bookings WHERE id = {booking}")[0][0]}
with cluster('[sites]\nA = 1\n[groups]\nG = ["A"]\n') as (_, sites):
    alone = connect(sites["A"])
    sql(alone, "CREATE TABLE b (id bigserial PRIMARY KEY, port text, n int) WITH (tidemark.owner_column = 'port')")
    sql(alone, "INSERT INTO b (n) VALUES (0)")
    highest = max(sql(alone, f"UPDATE b SET port = '{port}' RETURNING _version") for port in "A" * 10 + "G" * 10)
    sql(alone, "ALTER TABLE b ALTER n TYPE int USING n + 1")
    if (rewritten := sql(alone, "SELECT _version FROM b")) <= highest:
        verdict(True, f"a rewrite took a row that had moved from version {highest} to {rewritten}")
verdict(
    bool(found) or versions != list(range(start + 1, start + 8)),
    f"a stale compare-and-set changed {found}; a moving row had the versions {versions}",
)
