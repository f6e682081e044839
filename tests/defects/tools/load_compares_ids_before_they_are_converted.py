"""`load` still gives one id to two owners, if it has a decimal comma.

Class: wrong (minor)
Promise: docs/loading.md: "It sends nothing if one is given to two owners".
Cause: `IdColumn::read` (crates/tidemark/src/commands/load/ids.rs:49) drops an id that `read_text` refuses, although the load then turns 8,0 into 8.0.
Right outcome: nothing is stored. The control writes the id as 8.
"""

from pathlib import Path

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CASES = {"control": ("numeric", "8", "8"), "comma": ("numeric", "8,0", "8,0")}
with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (folder, sites):
    a, loaded = connect(sites["A"]), []
    for name, (of, one, other) in CASES.items():
        sql(
            a,
            f"CREATE SEQUENCE {name}_s; CREATE TABLE {name} (id {of} PRIMARY KEY DEFAULT nextval('{name}_s'), port text) WITH (tidemark.owner_column = 'port')",
        )
        sql(a, f"ALTER TABLE {name} SET (tidemark.accepts_ids = on)")
        (path := Path(folder, f"{name}.csv")).write_text(f"id;port\n{one};A\n{other};B\n")
        loaded += [name] * (tidemark(folder, "load", name, path).returncode == 0)
if "control" in loaded:
    not_staged("the control was loaded")
verdict(bool(loaded), f"one id was loaded for two owners in: {loaded}")
