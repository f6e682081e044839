"""`load` succeeds and leaves one primary key in two rows, at two sites. Turning `accepts_ids` off, which checks every owner's rows, succeeds too.

Class: wrong
Promise: P88, "With the owner outside the key, no two sites use one id", and P82. docs/loading.md excuses it: "You vouch that
they differ", and "start the applications that insert after that".
Cause: crates/tidemark/src/commands/load sends each row to its owner, which knows only its own keys. Nothing compares ids across owners.
Right outcome: the load or the ALTER is refused, or no id is in two rows.
"""

from _limits import load, patiently, said
from defaults import attempt, cluster, connect, failed, sql, verdict

CASES = {"control": "7,A\n8,B\n", "twice_in_file": "7,A\n7,B\n", "drawn_before": "1,B\n2,B\n"}
wrong = []
with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n") as (folder, sites):
    a = connect(sites["A"])
    for table, text in CASES.items():
        sql(a, f"CREATE TABLE {table} (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
        sql(a, f"ALTER TABLE {table} SET (tidemark.accepts_ids = on)"), sql(a, f"INSERT INTO {table} (port) VALUES ('A')")
        done = load(folder, table, f"{table}.csv", text)
        is_accepted = not done.returncode and attempt(a, f"ALTER TABLE {table} SET (tidemark.accepts_ids = off)") == -1
        rows = [row for name in "AB" for row in patiently(sites[name], f"SELECT id, port FROM {table} WHERE port = '{name}'")]
        has_twins = len(dict(rows)) < len(rows)
        if table == "control" and (has_twins or not is_accepted):
            failed(f"{rows} {said(done)}")
        wrong += [f"{table}: {rows}"] * (has_twins and is_accepted)
verdict(bool(wrong), "; ".join(wrong) or "no key is in two rows")
