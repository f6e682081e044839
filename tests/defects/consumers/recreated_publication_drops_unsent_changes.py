"""If a publication is dropped and made again while its consumer is behind, the consumer never gets the changes that the old one
had published, and no error.

Class: wrong
Promise: docs/replication.md: "A consumer gets every published change, or an error. It never misses one in silence", and "A
change is sent if its table was published when it committed." Here the table is published at every position: one transaction
drops the publication, makes it again and adds the table, as a migration that is meant to be repeatable does. PostgreSQL 15
sends all three rows.
Cause: crates/sql/src/replication/selection.rs, `Consumer::select`, finds a publication by its name in the present catalog, and
DROP PUBLICATION (ddl/publication.rs) discards its terms. The new one's term begins at the migration. The slot keeps the
publications' serials only while it is within a tick: `take_slot` (session/replication/sending.rs) clears them, so nothing
notices that the name means another publication.
Right outcome: the three rows, or an error that tells the consumer to start again, or a refusal of the migration.
The control changes the same publication with ALTER PUBLICATION.
"""

from _slots import drain, make_slot
from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def run(name, migration):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY); CREATE PUBLICATION {name} FOR TABLE {name}")
        make_slot(site, name)
        sql(a, f"INSERT INTO {name} VALUES (1)")
        before, _ = drain(site, name, name, until=lambda change: True)
        # The consumer is away, as for a deployment.
        sql(a, f"INSERT INTO {name} VALUES (2)")
        attempt(a, migration.replace("NAME", name))
        sql(a, f"INSERT INTO {name} VALUES (3)")
        after, error = drain(site, name, name, until=lambda change: change[2] == ("3",))
        return sorted({values[0] for _, _, values in before + after}), error

    control = run("altered", "ALTER PUBLICATION NAME DROP TABLE NAME; ALTER PUBLICATION NAME ADD TABLE NAME")
    if control != (["1", "2", "3"], None):
        not_staged(f"the control gave {control}")
    rows, error = run("remade", "DROP PUBLICATION IF EXISTS NAME; CREATE PUBLICATION NAME; ALTER PUBLICATION NAME ADD TABLE NAME")
verdict(
    rows != ["1", "2", "3"] and not error,
    f"rows 1, 2 and 3 committed while their table was published; the consumer got {rows}, error {error}",
)
