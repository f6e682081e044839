"""OWNED BY takes a table of another schema, where PostgreSQL 15 gives 55000. The dump then has that statement, and does not load.

PostgreSQL stops at "sequence must be in same schema as table it is linked to". The change since 102a396d closed only the way by SET SCHEMA.
Severity: other (a dump that does not load).
Promise: A213 (docs/moving.md): the dump "loads into PostgreSQL under ON_ERROR_STOP".
Cause: crates/sql/src/ddl/sequence.rs:166-168 does not compare the schemas.
Control: both in one schema.
"""

import subprocess

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, a int, b int); CREATE SEQUENCE s.near OWNED BY s.t.a")
    told = attempt(a, "CREATE SEQUENCE far OWNED BY s.t.b")
    dump = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True, check=True).stdout
"s.near OWNED BY s.t.a" in dump or not_staged("the control failed")
verdict(
    "public.far OWNED BY s.t.b" in dump,
    f"it gave {told}, and the dump has {[it for it in dump.splitlines() if 'far OWNED BY' in it]}",
)
