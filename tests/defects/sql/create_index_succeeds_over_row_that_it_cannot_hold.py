"""`CREATE INDEX` succeeds, with no warning, although another port has a row that is too long for it, and that port then goes
without the index while `status` is well.

Class: promise
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15", which gives `54000`,
as Tidemark does at the row's own port. docs/migrations.md admits the state `failed`, which only that port's `tidemark.indexes`
shows.
Cause: CREATE INDEX builds only its own site's first rows, and waits for the others only if the index is unique or its
expression could fail. crates/front/src/index_builder.rs tells nobody of a part that has failed.
Right outcome: the statement fails or warns, or `status` names the index.
In the control the long row is at the port that makes the index.
"""

import time

from _takeover import patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

LONG = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)"


def index(table, port):
    sql(a := connect(sites["A"]), f"CREATE TABLE {table} (port text, id int, note text, PRIMARY KEY (port, id))")
    sql(connect(sites[port]), f"INSERT INTO {table} VALUES ('{port}', 1, {LONG})")
    made = attempt(a, f"CREATE INDEX {table}_by_note ON {table} (port, note)")
    time.sleep(5)
    state = patiently(sites[port], f"SELECT state FROM tidemark.indexes WHERE table_name = '{table}'")
    shown = tidemark(folder, "status").stdout
    is_told = isinstance(made, str) or any("WARNING" in it for it in a.notices) or f"{table}_by_note" in shown
    return (
        not is_told and state != [("ready",)],
        f"CREATE INDEX gave {'no error' if made == -1 else made}, the row's port has {state}, and status says {shown.splitlines()[0]!r}",
    )


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n", "--memory", "128") as (folder, sites):
    control, seen = index("control", "A"), index("notes", "B")
if control[0]:
    not_staged(f"in the control {control[1]}")
verdict(seen[0], f"{seen[1]}; at the row's own port {control[1]}")
