"""A generated column's function can be replaced by one that is not IMMUTABLE, and then every `backup` fails.

Class: promise
Promise: docs/tables.md: the expression follows the rules for an index's, which takes only "your `IMMUTABLE` functions".
Cause: `create` in crates/sql/src/ddl/function.rs looked only at indexes.
Right outcome: that replacement gets `0A000`. One by another IMMUTABLE function passes.
"""

from defaults import attempt, cluster, connect, sql, tidemark, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION feet(teu int) RETURNS int {} LANGUAGE sql AS 'SELECT teu * {}'"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(a := connect(sites["A"]), FUNCTION.format("IMMUTABLE", 19))
    sql(a, "CREATE TABLE boxes (id int PRIMARY KEY, teu int, length int GENERATED ALWAYS AS (feet(teu)) STORED)")
    seen = [attempt(a, FUNCTION.format(kind, 20)) for kind in ("IMMUTABLE", "STABLE", "VOLATILE")]
    saved = tidemark(folder, "backup", f"{folder}/../saved")
verdict(seen != [-1, "0A000", "0A000"] or saved.returncode != 0, f"the replacements gave {seen}. {saved.stderr[-200:]}")
