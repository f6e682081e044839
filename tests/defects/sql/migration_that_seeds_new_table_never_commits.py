"""A migration that makes a table with a `serial` key, inserts a row, and then indexes a text column of another table gets `40001` at
every try, with no fault and no other client. So does one that goes on to a NOT NULL or a foreign key on a large table of one site.

All three commit on d35c3701. There only statements that waited for other sites, such as NOT NULL on a table of several, failed so.
It also takes no more than showing a value of a new enum, or a new object's OID, before the statement that waits.

Class: promise
Promise: docs/guarantees.md: "Without faults, a block commits by its third try", and docs/migrations.md: "These statements may be part
of a larger transaction".
Cause: the validation's trial index is committed apart, and takes its id from the catalog's one counter (`LAST_SERIAL`), which the block
has drawn on too. When the block runs again after the verdicts (`Validating::resume`, crates/session/src/transaction/states.rs), its
new sequence or type has a later id. `Answer::digest` (crates/executor) covers `last_values` and the columns' types, so the INSERT's
answer "no longer holds". `fit_first_rows` (crates/sql/src/ddl/index.rs) and ddl/stepwise.rs now bring plain statements there.
Right outcome: each block commits, as in the control, whose INSERT gives the key itself.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CHANGES = [
    "CREATE INDEX ON bookings (note)",
    "ALTER TABLE tariffs ALTER zone SET NOT NULL",
    "ALTER TABLE tariffs ADD FOREIGN KEY (zone) REFERENCES zones",
]


def migrate(table, key, change):
    """Returns how each of up to four tries ended."""
    tries = []
    while len(tries) < 4 and "committed" not in tries:
        steps = [
            "BEGIN",
            f"CREATE TABLE {table} (id serial PRIMARY KEY, name text)",
            f"INSERT INTO {table} VALUES ({key}, 'dry')",
        ]
        answers = [attempt(migration, step) for step in [*steps, change, "COMMIT"]]
        tries.append(next((it for it in answers if isinstance(it, str)), "committed"))
    return tries


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n") as (folder, sites):
    migration = connect(sites["A"])
    sql(migration, "CREATE TABLE bookings (port text, id int, note text, PRIMARY KEY (port, id))")
    sql(migration, "CREATE TABLE zones (id int PRIMARY KEY); CREATE TABLE tariffs (id int PRIMARY KEY, zone int)")
    sql(migration, "INSERT INTO zones VALUES (1); INSERT INTO tariffs SELECT g, 1 FROM generate_series(1, 100000) g")
    seen = [migrate(f"kinds_{at}", "DEFAULT", change) for at, change in enumerate(CHANGES)]
    control = [migrate(f"control_{at}", "1", change) for at, change in enumerate(CHANGES)]
if any("committed" not in tries for tries in control):
    not_staged(f"the control's tries were {control}")
verdict(any("committed" not in tries for tries in seen), f"the tries were {seen}, and in the control {control}")
