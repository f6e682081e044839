"""ON CONFLICT (id) DO NOTHING needs no SELECT, and an owned sequence can leave its table's schema.

Promise: docs/roles.md: "Statements need what they need in PostgreSQL".
Right outcome: 42501 and 0A000. With no target, and with no owner, both succeed.
"""

from defaults import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE t (id serial PRIMARY KEY); CREATE SEQUENCE free; CREATE SCHEMA s")
    sql(a, "CREATE USER till PASSWORD 'only inserts'; GRANT INSERT ON t TO till")
    till = connect(sites["A"], user="till", password="only inserts")
    found = [attempt(till, f"INSERT INTO t VALUES (1) ON CONFLICT {target} DO NOTHING") for target in ("(id)", "")]
    found.append(attempt(a, "ALTER SEQUENCE t_id_seq SET SCHEMA s"))
    found.append(attempt(a, "ALTER SEQUENCE free SET SCHEMA s; ALTER TABLE t SET SCHEMA s; SELECT nextval('s.t_id_seq')"))
verdict(found != ["42501", 1, "0A000", [(1,)]], f"the answers were {found}")
