"""While VALIDATE CONSTRAINT of a deferred foreign key on a large table is uncommitted, a transaction that writes a child and then its parent
gets `55000`, "this write would break it", although it breaks nothing. So does one statement that writes both.

Class: promise
Promise: docs/migrations.md, "Reads and writes go on meanwhile". Only "a write that would break the constraint" gets `55000`, and NOT VALID
with VALIDATE CONSTRAINT is given as the way to avoid other refusals.
Cause: `try_rules` (crates/sql/src/run/rule.rs) wants the parent at once, as each child is written. `is_needed_parent` leaves a parent to
a key that is in force already, but `has_tried_parent` has no such exception for a child.
Right outcome: both writes commit, as they do beside the same statement on a small table, which is the control.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def write_beside_validation(table, rows):
    sql(migration, f"CREATE TABLE {table} (id int PRIMARY KEY, customer int)")
    sql(migration, f"INSERT INTO {table} SELECT g, 0 FROM generate_series(1, {rows}) g")
    key = "FOREIGN KEY (customer) REFERENCES customers DEFERRABLE INITIALLY DEFERRED NOT VALID"
    sql(migration, f"ALTER TABLE {table} ADD CONSTRAINT known {key}")
    sql(migration, f"BEGIN; ALTER TABLE {table} VALIDATE CONSTRAINT known")
    answers = [
        attempt(terminal, f"INSERT INTO {table} VALUES (-1, {rows}); INSERT INTO customers VALUES ({rows})"),
        attempt(terminal, f"WITH new AS (INSERT INTO customers VALUES (-{rows})) INSERT INTO {table} VALUES (-2, -{rows})"),
    ]
    attempt(migration, "COMMIT")
    return answers


with cluster("[sites]\nA = 1\n") as (folder, sites):
    migration, terminal = connect(sites["A"]), connect(sites["A"])
    sql(migration, "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (0)")
    small, large = write_beside_validation("small", 10), write_beside_validation("large", 100_000)
if small != [1, 1]:
    not_staged(f"the control got {small}")
verdict(
    large != small,
    f"two writes of a child with its parent got {large} beside the validation of 100,000 rows, and {small} beside 10",
)
