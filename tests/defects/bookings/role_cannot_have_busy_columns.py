"""`ALTER ROLE ... SET tidemark.busy_columns` gets `0A000`, although the manual offers that setting for a role.

Class: promise
Promise: docs/freshness.md, Busy columns: "An application that can do without may say so, for a transaction, a session, a login
or a role".
Cause: crates/sql/src/syntax/lower/objects.rs refuses it as "storing this setting", since `setting::inherited` does not have
it.
Right outcome: the role's next login has the setting. If a role is not meant to have it, the manual must not offer it.
The control stores `tidemark.scope`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def stored(name, value):
    done = attempt(a, f"ALTER ROLE desk SET {name} = '{value}'")
    return done if isinstance(done, str) else attempt(connect(sites["A"], user="desk", password="a long secret"), f"SHOW {name}")


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        a := connect(sites["A"]),
        "CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k)); CREATE USER desk PASSWORD 'a long secret' IN ROLE tidemark_writer",
    )
    control, seen = stored("tidemark.scope", "own"), stored("tidemark.busy_columns", "sailings.free")
if not isinstance(control, list):
    not_staged(f"the control got {control}")
verdict(seen != [("sailings.free",)], f"storing it for the role gives {seen}")
