"""Under `tidemark.accepts_ids`, an id that is given to another owner has an old `_version` again, although its site knows of the deletion.

Promise: docs/tables.md: "A new row starts above every version that its key ever had".
Right outcome: each new row starts above the deleted one.
"""

from _takeover import patiently
from defaults import cluster, verdict

FILE = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\nG = ["A", "B"]\n[copies.copied]\nA = ["B"]\n'
OPTIONS = "tidemark.owner_column = 'port'"

with cluster(FILE) as (_, sites):
    a, b, seen = sites["A"], sites["B"], {}
    for table, site, owner in ("apart", a, "G"), ("together", a, "G"), ("copied", b, "B"):
        patiently(a, f"CREATE TABLE {table} (id bigserial PRIMARY KEY, port text, n int) WITH ({OPTIONS})")
        # Versions show under the option only while a backup's rows are loaded.
        patiently(a, f"SET LOCAL tidemark.restoring = on; ALTER TABLE {table} SET (tidemark.accepts_ids = on)")
        [(old,)] = patiently(a, f"INSERT INTO {table} VALUES (1, 'A') RETURNING _version")
        delete = f"DELETE FROM {table} WHERE port = 'A';"
        give = f"INSERT INTO {table} VALUES (1, '{owner}'); UPDATE {table} SET n = 1 WHERE port = '{owner}' RETURNING _version"
        table == "together" or patiently(a, delete)
        seen[table] = old, patiently(site, delete + give if table == "together" else give)[0][0]
verdict(any(new <= old for old, new in seen.values()), f"the versions of the old and the new row: {seen}")
