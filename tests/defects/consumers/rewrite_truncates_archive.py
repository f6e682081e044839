"""Where deletes are not published, a rewrite and an insert go as a TRUNCATE, which erases the rows that an archive has kept.

Class: promise
Promise: docs/replication.md: a rewrite that "is followed by inserts in its transaction" goes as "a delete and an insert of each row", and
"a statement gets 55000 if a publication has its kind of change, but not the kinds that it would be sent as". The page names no
TRUNCATE for a table that keeps its keys and publishes updates. PostgreSQL sends only the insert.
Cause: crates/sql/src/catalog/renewal.rs, `sending`, falls back on `Reload` where it cannot send replacements.
Right outcome: the consumer keeps the row that the source deleted earlier. The insert may get 55000.
The control inserts in a later transaction.
"""

from _slots import drain, make_slot
from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def archived(name, between):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, weight text)")
        sql(a, f"CREATE PUBLICATION {name} FOR TABLE {name} WITH (publish = 'insert, update, truncate')")
        make_slot(site, name)
        sql(a, f"INSERT INTO {name} VALUES (1, '10'), (2, '20')")
        sql(a, f"DELETE FROM {name} WHERE id = 1")
        attempt(
            a, f"ALTER TABLE {name} ALTER weight TYPE integer USING weight::integer; {between} INSERT INTO {name} VALUES (3, 30)"
        )
        sql(a, f"INSERT INTO {name} VALUES (4, '40')")
        changes, error = drain(site, name, name, until=lambda change: change[2][0] == "4")
        if error:
            not_staged(f"the consumer got {error}")
        keys = set()
        for kind, _, values in changes:
            keys = set() if kind == "T" else keys | {values[0]}
        return sorted(keys)

    if (control := archived("control", "COMMIT;")) != ["1", "2", "3", "4"]:
        not_staged(f"the control's archive has {control}")
    seen = archived("moves", "")
verdict("1" not in seen, f"the archive has rows {seen}, and the control's {control}")
