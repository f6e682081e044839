"""If a table got its primary key by ALTER TABLE, as from a dump, the feed's `key` is an internal id, so no consumer can tell which row was deleted.

Class: wrong (plain use, with no fault)
Promise: docs/change-feed.md: `key` is "the primary key, as an object by column name", and a consumer "never misses one in silence".
docs/tables.md: a home table "may get its primary key later, as in a dump".
Cause: `change_row` (crates/sql/src/run/feed.rs:205) shows the stored key. A later primary key is only a unique index, beside the hidden `tidemark.row`.
Step 1's `SELECT *` lacks that column, and so does `new_row`. A table with no primary key has the same trouble.
Right outcome: the deletion's key is {"id": 2}. The control has its key in CREATE TABLE.
"""

from defaults import cluster, connect, not_staged, sql, verdict


def deletion(table):
    sql(a, f"INSERT INTO {table} VALUES (1, 'one'), (2, 'two')")
    cursor = sql(a, f"SELECT tidemark.feed_cursor('{table}', 'A')")[0][0]
    sql(a, f"DELETE FROM {table} WHERE id = 2")
    return sql(a, f"SELECT op, key, new_row FROM tidemark.changes('{table}', 'A', '{cursor}'::text, 100)")


with cluster("[sites]\nA = 1\n") as (_, sites):
    a, right = connect(sites["A"]), [("delete", {"id": 2}, None)]
    sql(a, "CREATE TABLE control (id int PRIMARY KEY, name text)")
    sql(a, "CREATE TABLE customers (id int NOT NULL, name text)")
    sql(a, "ALTER TABLE ONLY customers ADD CONSTRAINT customers_pkey PRIMARY KEY (id)")
    if (control := deletion("control")) != right:
        not_staged(f"the control gave {control}")
    found = deletion("customers")
verdict(found != right, f"the deletion of id 2 is reported as {found}")
