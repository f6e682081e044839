"""`load --owner-field` reports success, but stores a row whose field names a group as the own row of the group's first member.

Class: wrong
Promise: docs/loading.md: "`tidemark load` sends each row of a file to the site that owns it"; --help: "Which field names the row's owner".
Cause: crates/tidemark/src/commands/load/batches.rs routes a group to its first member, and the COPY lacks the owner column (layout.rs), so the
default, tidemark.local_site(), names that member.
Right outcome: the row is the group's. The rows of A and B are the control.
"""

from pathlib import Path

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n[report_copies.boxes]\nB = ["A"]\n'
with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE boxes (id serial PRIMARY KEY, port text, goods text) WITH (tidemark.owner_column = 'port')")

    def load(name, rows):
        Path(folder, name).write_text("site,goods\n" + rows)
        done = tidemark(folder, "load", "boxes", f"{folder}/{name}", "--header", "--skip", "site", "--owner-field", "1")
        return done, dict(sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT goods, port FROM boxes"))

    if (control := load("control.csv", "A,rice\nB,tea\n"))[1] != {"rice": "A", "tea": "B"}:
        not_staged(f"the control gave {control}")
    done, owners = load("case.csv", "G,salt\n")
verdict(owners.get("salt") != "G", f"the load ended with {done.returncode}, and the row of G has the owner {owners.get('salt')}")
