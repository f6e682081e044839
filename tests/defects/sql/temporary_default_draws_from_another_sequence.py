"""A temporary table's default does not follow a rename of its sequence, and silently draws from whichever sequence then takes the
old name.

Class: wrong. Its CHECKs, and the functions and enum labels in both, are as unprotected against RENAME and DROP.
Promise: docs/tables.md, "A rename edits that text. A change after which the text could not mean the same gets `0A000`".
Cause: `Watch::of_names` (crates/sql/src/ddl/texts.rs) goes through the lasting tables only, and `ddl::temporary::run` lets a
temporary table store any text.
Right outcome: on PostgreSQL 15 the second row gets 2, from the renamed sequence. Refusing the rename, the default or the
INSERT is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def run(name, kind):
    sql(connection, f"CREATE SEQUENCE {name}_ids")
    if attempt(connection, f"CREATE {kind} TABLE {name} (id int DEFAULT nextval('{name}_ids'))") == "0A000":
        return "0A000"
    sql(connection, f"INSERT INTO {name} DEFAULT VALUES")
    if attempt(connection, f"ALTER SEQUENCE {name}_ids RENAME TO {name}_old_ids") == -1:
        sql(connection, f"CREATE SEQUENCE {name}_ids START 1000000")
    return attempt(connection, f"INSERT INTO {name} DEFAULT VALUES RETURNING id < 1000000")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    control = run("control", "")
    if control != [(True,)]:
        not_staged(f"a lasting table gave {control}")
    seen = run("staging", "TEMP")
    verdict(seen == [(False,)], f"whether the id came from the table's own sequence: {seen}")
