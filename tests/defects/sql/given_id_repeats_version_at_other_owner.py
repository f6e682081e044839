"""Under `tidemark.accepts_ids`, an id that is deleted at one owner and given to a row of another has an old `_version` again.

Promise: docs/tables.md: "A new row starts above every version that its key ever had".
Cause: a new row starts above what its own owner has deleted. Its site need not hold the other owner's rows.
Right outcome: a stale UPDATE is refused while the option is on, however it gets at the version, and changes no row afterwards.
A table that has never shown a version starts at 1.
"""

from _takeover import patiently
from defaults import cluster, verdict

TABLE = "CREATE TABLE {} (id bigserial PRIMARY KEY, port text, customer text) WITH (tidemark.owner_column = 'port'{})"
OFF = "SELECT setval('{0}_id_seq', 1000); ALTER TABLE {0} SET (tidemark.accepts_ids = off)"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n") as (_, sites):
    a, b = sites["A"], sites["B"]
    patiently(a, TABLE.format("bookings", ""))
    [(key, version)] = patiently(a, "INSERT INTO bookings DEFAULT VALUES RETURNING id, _version")
    stale = f"UPDATE bookings SET customer = 'stale' WHERE port = 'B' AND id = {key} AND _version = {version}"
    patiently(a, "ALTER TABLE bookings SET (tidemark.accepts_ids = on)")
    patiently(a, "CREATE VIEW versions AS SELECT port, _version AS v FROM bookings")
    patiently(a, f"CREATE FUNCTION stale() RETURNS void LANGUAGE sql AS $$ {stale} $$")
    patiently(a, "DELETE FROM bookings WHERE port = 'A'")
    patiently(b, f"INSERT INTO bookings (id) VALUES ({key})")
    uses = (
        stale,
        "SELECT stale()",
        "SELECT v FROM versions WHERE port = 'B'",
        "INSERT INTO bookings DEFAULT VALUES RETURNING _version",
    )
    seen = [patiently(b, text) for text in uses]
    seen += [patiently(a, OFF.format("bookings")), patiently(b, stale)]

    patiently(a, TABLE.format("loaded", ", tidemark.accepts_ids = on"))
    patiently(a, "INSERT INTO loaded (id) VALUES (1)")
    seen += [patiently(a, OFF.format("loaded")), patiently(a, "SELECT _version FROM loaded WHERE port = 'A'")]
verdict(seen != ["0A000"] * 4 + [-1, 0, -1, [(1,)]], f"the uses of versions got {seen}")
