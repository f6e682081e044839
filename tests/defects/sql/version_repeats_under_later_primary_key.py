"""If a table got its primary key by ALTER TABLE, as every imported home table has, a replaced row has its old `_version` again, and a stale compare-and-set wins.

Class: wrong (a lost update, in plain use, with no fault)
Promise: docs/tables.md (A51): "A new row starts above every version that its key ever had", so `WHERE _version = $1` is a compare-and-set.
Cause: `add_primary_key` (crates/sql/src/ddl/alter.rs:264) adds only a unique index, and versions go by the hidden row id. A row that is deleted and
inserted in one transaction has a new row id, whose floor lacks that transaction's own deletions. A row whose key is changed keeps its row id.
Right outcome: the stale UPDATE changes no row. The controls have their key in CREATE TABLE.
"""

from defaults import cluster, connect, not_staged, sql, verdict

CHANGES = {
    "replaced": (1, "DELETE FROM plans WHERE id = 1; INSERT INTO plans VALUES (1, 'new plan')"),
    "renumbered": (2, "DELETE FROM plans WHERE id = 2; UPDATE plans SET id = 2 WHERE id = 1"),
}


def stale_update_wins(create, key, change):
    sql(first, f"DROP TABLE IF EXISTS plans; {create}")
    sql(first, "INSERT INTO plans VALUES (1, 'one'), (2, 'two')")
    sql(first, "UPDATE plans SET plan = 'two, edited' WHERE id = 2")
    [(version,)] = sql(second, f"SELECT _version FROM plans WHERE id = {key}")
    sql(first, change)
    return sql(second, f"UPDATE plans SET plan = 'from the old plan' WHERE id = {key} AND _version = {version}")


def lost(create):
    return [name for name, change in CHANGES.items() if stale_update_wins(create, *change)]


with cluster("[sites]\nA = 1\n") as (_, sites):
    first, second = connect(sites["A"]), connect(sites["A"])
    if control := lost("CREATE TABLE plans (id int PRIMARY KEY, plan text)"):
        not_staged(f"the control lost {control}")
    found = lost("CREATE TABLE plans (id int NOT NULL, plan text); ALTER TABLE plans ADD PRIMARY KEY (id)")
verdict(bool(found), f"a stale compare-and-set overwrote the rows that were {found}")
