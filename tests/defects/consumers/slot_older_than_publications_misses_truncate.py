"""A slot that was made before the cluster's first publication is never sent a TRUNCATE from in between, nor the changes before
it, so its consumer keeps deleted rows.

Class: wrong
Promise: docs/replication.md: "A slot that is older than a publication also gets the earlier changes to the tables that the
publication was made with", "TRUNCATE is sent", and "It never misses one in silence". (PostgreSQL 15 gives such a consumer an
error.)
Cause: crates/sql/src/catalog/publication.rs, `note_former_storage`, notes nothing until there has been a publication, although
a slot may exist. `put_publication` then records that no storage has been forgotten (`Position::MIN`), where it should record
its own position.
Right outcome: the snapshot and the stream add up to the table, or the consumer gets an error.
The control is the same once any publication exists.
"""

from _slots import drain, make_slot
from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def run(name):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY); INSERT INTO {name} VALUES (1)")
        make_slot(site, name)
        copy = {str(key) for (key,) in sql(a, f"SELECT id FROM {name}")}
        for text in ["INSERT INTO # VALUES (2)", "TRUNCATE #", "CREATE PUBLICATION # FOR TABLE #", "INSERT INTO # VALUES (3)"]:
            sql(a, text.replace("#", name))
        changes, error = drain(site, name, name, until=lambda change: change[2] == ("3",))
        for kind, _, values in changes:
            copy = set() if kind == "T" else copy | {values[0]}
        return sorted(copy), error

    copy, error = run("rates")
    control = run("control")
    if control[0] != ["3"] and not control[1]:
        not_staged(f"the control gave {control}")
verdict(
    copy != ["3"] and not error, f"the table has row 3; the consumer's copy has {copy}, error {error}; the control gave {control}"
)
