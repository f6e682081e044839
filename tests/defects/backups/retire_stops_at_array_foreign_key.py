"""`retire --lost --accept` can never finish if a foreign key has an array column, even if no row is an orphan.

Severity: hang. The lost port's rows stay closed to writers until the operator drops a valid key, which the error does not suggest.
Promise: docs/lost-port.md, step 5. A regression of f9de3f52: 6da57b33 finishes.
Cause: crates/tidemark/src/commands/retire/orphans.rs (`Key::new` and `Key::query`) cast to `quoted(of.short_name())`, and an array's
short name is its element's (crates/value/src/types.rs:249). So `int[]` gets 42846, and `text[]` is compared with a `text`.
Smallest fix: append "[]" in both places if `of.element().is_some()`.
With `text`, the column is a text[]. With `control`, it is no array.
"""

import sys

from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict

TYPE = "text" if "control" in sys.argv else "text[]" if "text" in sys.argv else "int[]"
with cluster("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n") as (folder, sites):
    sql(
        b := connect(sites["B"]),
        f"""CREATE TABLE bays (port text, at {TYPE}, PRIMARY KEY (port, at));
        CREATE TABLE boxes (port text PRIMARY KEY, at {TYPE}, FOREIGN KEY (port, at) REFERENCES bays) WITH (tidemark.owner_column = port)""",
    )
    sql(b, "INSERT INTO bays VALUES ('B', '{1,2}'); INSERT INTO boxes VALUES ('B', '{1,2}')")
    must(folder, "backup", saved := f"{folder}/../saved"), must(folder, "fault", "kill", "B")
    runs = [tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", saved, "--accept") for _ in range(2)]
    write = patiently(sites["A"], "DELETE FROM boxes WHERE port = 'B'", 5)
verdict(
    write != 1,
    f"the runs exit with {[it.returncode for it in runs]}, and a write gets {write}.{runs[0].stderr.partition('error:')[2]}",
)
