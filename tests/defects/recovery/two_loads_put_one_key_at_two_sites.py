"""Two `load`s at once leave one primary key in two rows, at two ports, and the table then goes back into ordinary use with both.

Class: wrong
Promise: `load` "sends nothing if two owners share an id", and a primary key names one row. docs/loading.md admits that it
"looks again at its end, and fails if another owner has been given one of the ids meanwhile. Then delete one of the two rows."
Cause: crates/tidemark/src/commands/load looks for the file's ids at the other owners before it sends and after, and nothing
keeps a second load out between. Turning `accepts_ids` off has each owner check only its own rows.
Right outcome: one load is refused before it has any effect, so that no id is in two rows.
In the control one load follows the other.
"""

from concurrent.futures import ThreadPoolExecutor

from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

ROWS = 20000


def twins(table, at_once):
    sql(
        a,
        f"CREATE TABLE {table} (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port', tidemark.accepts_ids = on)",
    )

    def load(port):
        with open(path := f"{folder}/../{table}-{port}.csv", "w") as file:
            file.writelines(f"{id},{port}\n" for id in range(1, ROWS + 1))
        return tidemark(folder, "load", table, path).returncode

    codes = list(ThreadPoolExecutor(2 if at_once else 1).map(load, "AB"))
    closed = attempt(a, f"ALTER TABLE {table} SET (tidemark.accepts_ids = off)")
    at_a, at_b = (
        set(patiently(sites[it], f"SET tidemark.max_lag = 0; SELECT id FROM {table} WHERE port = '{it}'")) for it in "AB"
    )
    return len(
        at_a & at_b
    ), f"the loads exited with {codes}, and turning accepts_ids off gave {'no error' if closed == -1 else closed}"


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n", "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    control = twins("control", False)
    count, seen = max(twins(f"bookings{n}", True) for n in range(3))
if control[0]:
    not_staged(f"the control has {control}")
verdict(count > 0, f"{count} ids are at both ports; {seen}")
