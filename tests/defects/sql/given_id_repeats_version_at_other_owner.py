"""Under `tidemark.accepts_ids`, an id that is deleted at one owner and given to a row of another has an old `_version` again.

Promise: docs/tables.md: "A new row starts above every version that its key ever had".
Cause: a new row starts above what its own owner has deleted. Its site need not hold the other owner's rows.
Right outcome: the stale UPDATE changes no row. The control gives the id to the same owner.
"""

from defaults import cluster, connect, not_staged, sql, verdict


def stale_update(site, key):
    [(version,)] = sql(a, f"INSERT INTO bookings (id) VALUES ({key}) RETURNING _version")
    sql(a, f"DELETE FROM bookings WHERE id = {key}")
    sql(site, f"INSERT INTO bookings (id) VALUES ({key})")
    return sql(site, f"UPDATE bookings SET customer = 'stale' WHERE id = {key} AND _version = {version}")


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n") as (_, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    options = "tidemark.owner_column = 'port', tidemark.accepts_ids = on"
    sql(a, f"CREATE TABLE bookings (id bigserial PRIMARY KEY, port text, customer text) WITH ({options})")
    found = stale_update(b, 1)
    if stale_update(a, 2):
        not_staged("the control changed a row")
verdict(bool(found), f"a stale compare-and-set changed {found} rows")
