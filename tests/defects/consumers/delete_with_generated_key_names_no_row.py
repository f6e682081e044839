"""A delete from a table whose primary key has a generated column is sent without that column, and so names no row.

Class: wrong
Promise: docs/replication.md: "An update or a delete names its row by the primary key". "A consumer gets every published change, or an error."
Cause: crates/sql/src/replication/pgoutput.rs, `columns`, leaves generated columns out, and a feed has no old values to compute them from.
Right outcome: the statement gets 55000 while deletes are published, and one from before the publication gets its consumer 55T04.
"""

from _slots import drain, make_slot
from defaults import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)
    sql(a, "CREATE TABLE codes (n integer, note text, code integer GENERATED ALWAYS AS (2 * n) STORED PRIMARY KEY)")
    sql(a, "INSERT INTO codes VALUES (1), (2), (3)")
    make_slot(site, "early")
    sql(a, "DELETE FROM codes WHERE n = 1")
    sql(a, "CREATE PUBLICATION codes FOR TABLE codes")
    writes = ["DELETE FROM codes WHERE n = 2", "UPDATE codes SET n = 4 WHERE n = 3", "UPDATE codes SET note = 'x' WHERE n = 3"]
    seen = [attempt(a, text) for text in writes]
    seen.append(drain(site, "early", "codes", until=lambda change: True))
    sql(a, "ALTER PUBLICATION codes SET (publish = 'insert, update')")
    seen.append(attempt(a, writes[0]))
verdict(seen != ["55000", "55000", 1, ([], "55T04"), 1], f"the writes and the slot got {seen}")
