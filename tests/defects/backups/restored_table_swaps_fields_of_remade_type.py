"""`restore --table` shows a saved bay as the tier, and the tier as the bay, once the column's composite type has been dropped and
another with the fields in another order has taken its name.

Class: wrong
Promise: docs/continuous-backups.md: the new table has "every owner's rows of that moment", and a composite type gives way "to
`text` if it has been dropped". docs/types.md advises this very migration: "Make a new type, and change the column to it."
Cause: `DumpedTypes::is_alike` (crates/sql/src/dump/dumped_types.rs) finds the present type by its name, and compares only the
number and the types of the fields. It knows neither the type's identity nor the fields' names.
Right outcome: the column is `text`, or its fields have the values that they had.
The control's new type keeps the order.
"""

from _continuous import await_saved, said, store
from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict


def restored_bay(name, fields, row):
    sql(a, f"CREATE TYPE {name} AS (bay integer, tier integer); CREATE TABLE {name}s (id integer PRIMARY KEY, at {name})")
    sql(a, f"INSERT INTO {name}s VALUES (1, (7, 2))")
    then = await_saved(url, a)
    sql(a, f"CREATE TYPE newer AS ({fields}); ALTER TABLE {name}s ALTER at TYPE newer USING ROW({row})::newer")
    sql(a, f"DROP TYPE {name}; ALTER TYPE newer RENAME TO {name}")
    if (done := tidemark(folder, "restore", url, "--until", then, "--table", f"{name}s", "--as", f"{name}s_then")).returncode:
        failed(said(done))
    return sql(a, f"SELECT (at).bay FROM {name}s"), attempt(a, f"SELECT (at).bay FROM {name}s_then")


with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    control = restored_bay("place", "bay integer, tier integer", "(at).bay, (at).tier")
    now, then = restored_bay("spot", "tier integer, bay integer", "(at).tier, (at).bay")
if isinstance(control[1], list) and control[1] != [(7,)]:
    not_staged(f"the control gave {control}")
verdict(isinstance(then, list) and then != [(7,)], f"the bay was always 7: the table has {now}, and the restored one {then}")
