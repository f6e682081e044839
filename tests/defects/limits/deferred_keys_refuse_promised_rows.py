"""One INSERT of 100,000 rows and 42 MB gets `54000` if their table has 18 deferred foreign keys on a column of 400 bytes, and the
parents come later in the transaction.

Class: promise
Promise: docs/limits.md: a transaction may write "64 MiB, with keys and index entries ... 100,000 rows always".
Cause: crates/sql/src/run/references.rs. Each check that is put off until COMMIT keeps its own copy of the key, for each row
and each foreign key, although all these name the same 18 parents.
Right outcome: the transaction commits.
The control inserts the parents first.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

KEY = "repeat('k', 400) || '{}'"


def insert(table, are_parents_first):
    keys = ", ".join(f"FOREIGN KEY (port, k) REFERENCES parents{n} INITIALLY DEFERRED" for n in range(18))
    sql(a, f"CREATE TABLE {table} (port text, n int, k text, PRIMARY KEY (port, n), {keys})")
    parents = "; ".join(f"INSERT INTO parents{n} VALUES ('A', {KEY.format(table)})" for n in range(18))
    children = f"INSERT INTO {table} SELECT 'A', g, {KEY.format(table)} FROM generate_series(1, 100000) g"
    done = attempt(a, f"{parents}; {children}" if are_parents_first else f"{children}; {parents}")
    return done if isinstance(done, str) else "no error"


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    sql(a := connect(sites["A"]), "SET statement_timeout = '50s'")
    sql(a, "; ".join(f"CREATE TABLE parents{n} (port text, k text, PRIMARY KEY (port, k))" for n in range(18)))
    control, seen = insert("control", True), insert("children", False)
if not (control == "no error" and seen != "57014"):
    not_staged(f"the control got {control}, and the other {seen}")
verdict(seen != "no error", f"with the parents last it got {seen}, and with them first {control}")
