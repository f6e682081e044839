"""`ALTER TYPE ... ADD ATTRIBUTE` succeeds, and a committed row of about a megabyte can then be neither read nor deleted. Every
backup fails, and the attributes cannot be dropped again.

Class: loss. The row has a composite value with an array of 120,000 small rows, whose type gets five more fields.
Promise: docs/types.md: composite types "mean what they do in PostgreSQL 15". docs/limits.md: a statement that passes a limit
"gets an error, usually `54000`, and has no effect". docs/backups.md: a backup has every acknowledged transaction.
Cause: `Type::revive` (crates/value/src/user_type.rs) fills a stored value up with NULLs for the new fields, and then holds it
to the limit of a new value, in `Record::build`. Adding an attribute (crates/sql/src/ddl/user_type.rs) looks at no row.
Right outcome: the ALTER TYPE is refused, or the row can still be read, backed up and deleted.
The control reads the row and makes a backup before the ALTER TYPE.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

SCHEMA = """CREATE TYPE spot AS (bay integer); CREATE TYPE stowage AS (ship text, spots spot[]);
CREATE TABLE plans (id integer PRIMARY KEY, plan stowage)"""
READ = "SELECT (plan).ship FROM plans"

with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, SCHEMA)
    sql(
        admin, "INSERT INTO plans SELECT 1, ROW('Ever Given', array_agg(ROW(i)::spot))::stowage FROM generate_series(1, 120000) i"
    )
    control = attempt(admin, READ), tidemark(folder, "backup", f"{folder}/../before").returncode
    if control != ([("Ever Given",)], 0):
        not_staged(f"the control's read and backup gave {control}")
    altered = attempt(
        admin,
        "ALTER TYPE spot " + ", ".join(f"ADD ATTRIBUTE {name} integer" for name in ["line", "tier", "deck", "weight", "class"]),
    )
    seen = attempt(admin, READ), tidemark(folder, "backup", f"{folder}/../after").returncode
    deleted = attempt(admin, "DELETE FROM plans")
    verdict(
        seen != control or deleted != 1,
        f"ALTER TYPE gave {'success' if altered == -1 else altered}; then the read gave {seen[0]}, backup exited with {seen[1]}, and DELETE gave {deleted}",
    )
