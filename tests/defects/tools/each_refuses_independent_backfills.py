"""`tidemark each` refuses common backfills that d253b174 ran rightly, and that the new docs/scope.md allows too.

Class: refusal
Promise: docs/scope.md: `INSERT INTO new SELECT ...` "copies each owner's rows at its own site". It bars only choosing "the new rows or their owners" by a
volatile function, and reading the table "without joining it on the owner column".
Cause: crates/sql/src/run/parts.rs. `agrees_on_owners` (:56) calls an owner unsteady if any volatile call is in a source with a WITH, subquery or UNION, even one for
another column; a user's function is volatile by default. `reads_no_other_part` (:45) does not see a join through PARTITION BY port.
Right outcome: they run. The control is the same without the subquery.
"""

from _limits import said
from defaults import cluster, connect, sql, tidemark, verdict

CASES = {
    "uuid in WITH": "WITH x AS (SELECT port, gen_random_uuid(), n FROM old) INSERT INTO new SELECT * FROM x",
    "function in a subquery": "INSERT INTO new (port, n) SELECT * FROM (SELECT port, cents(n) FROM old) x",
    "UNION ALL": "INSERT INTO new (port, n) SELECT port, cents(n) FROM old UNION ALL SELECT port, n FROM old",
    "numbering": "UPDATE old SET n = r FROM (SELECT port, id, row_number() OVER (PARTITION BY port ORDER BY id) r FROM old) x "
    "WHERE x.port = old.port AND x.id = old.id",
}

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[copies.old]\nA = ["B"]\nB = ["A"]\n') as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE old (port text, id int, n int, PRIMARY KEY (port, id))")
    sql(a, "CREATE TABLE new (port text, id uuid DEFAULT gen_random_uuid(), n int, PRIMARY KEY (port, id))")
    sql(a, "CREATE FUNCTION cents(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 100'")
    tidemark(folder, "each", "INSERT INTO old VALUES ('A', 1, 5), ('B', 1, 5)", check=True)
    tidemark(folder, "each", "INSERT INTO new SELECT port, gen_random_uuid(), cents(n) FROM old", check=True)
    refused = {name: said(done)[40:150] for name, text in CASES.items() if (done := tidemark(folder, "each", text)).returncode}
verdict(bool(refused), f"refused: {refused}")
