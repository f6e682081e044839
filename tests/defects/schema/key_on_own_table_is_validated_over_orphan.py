"""A foreign key from a large table to itself is made, and called valid, over a row with no parent: while it is being added, one UPDATE
may give a row a parent and take that parent's key away.

There is no fault. The same UPDATE gets `23503` once the key is in force. On a small table the ALTER's block gets `40001`.

Class: wrong
Promise: docs/migrations.md, "A new key is checked against the existing rows", and "Meanwhile a write that takes the key away from a parent
with children gets `55000`".
Cause: `try_rules` (crates/sql/src/run/rule.rs) looks for the parent, and `try_kept_keys` for the children, as each row of an UPDATE is
computed, and so before any of its rows is stored. Each sees the table as it was. A key in force is checked at the statement's end.
Right outcome: the UPDATE or the ALTER fails, as in the control, where the two changes are two statements.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROWS = 100_000


def add_key_beside(table, *writes):
    sql(migration, f"CREATE TABLE {table} (id int PRIMARY KEY, amends int)")
    sql(migration, f"INSERT INTO {table} SELECT g, NULL FROM generate_series(1, {ROWS}) g")
    sql(migration, "BEGIN")
    sql(migration, f"ALTER TABLE {table} ADD FOREIGN KEY (amends) REFERENCES {table}")
    answers = [attempt(terminal, write.format(table)) for write in writes]
    attempt(migration, "COMMIT")
    valid = sql(terminal, f"SELECT convalidated FROM pg_constraint WHERE conrelid = '{table}'::regclass AND contype = 'f'")
    orphans = sql(terminal, f"SELECT * FROM {table} c WHERE amends > 0 AND NOT EXISTS (SELECT FROM {table} WHERE id = c.amends)")
    return valid == [(True,)] and orphans != [], f"the writes got {answers}, valid is {valid}, and the orphans are {orphans}"


with cluster("[sites]\nA = 1\n") as (folder, sites):
    migration, terminal = connect(sites["A"]), connect(sites["A"])
    is_broken, control = add_key_beside(
        "apart", "UPDATE {} SET amends = id WHERE id = 5000", "UPDATE {} SET id = -id WHERE id = 5000"
    )
    if is_broken:
        not_staged(f"in the control {control}")
    is_broken, seen = add_key_beside("bookings", "UPDATE {} SET amends = id, id = -id WHERE id = 5000")
    verdict(is_broken, f"{seen}; in the control {control}")
