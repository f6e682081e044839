"""A writer's temporary table stands in for the table of a definer function, so the writer's own expression runs as the
administrator, and ends an administrator's connection.

Class: security. The database has one schema, so the manual asks for no `SET search_path`. Nor does that help a function that
has `EXECUTE` anywhere in it, which is the second case. No writer can be kept from making temporary tables. In the same way it
reads other roles' statements, and passes any check of `current_user`.
Promise: docs/activity.md: a role signals only its own roles. docs/roles.md: a definer function needs `SET search_path` "if you
have several schemas: that holds for all that it calls".
Cause: `Catalog::candidates` (crates/sql/src/catalog/names.rs) puts `pg_temp` first unless the compiler has a fixed path, also
in a definer function, and `Late::compile` (compile/step/late.rs) never has one. The table's DEFAULT then runs under
`is_in_definer`, which `acts_as_administrator` (run/activity.rs) believes.
Right outcome: the administrator's connections stay: the function writes the lasting table, or the call is refused.
The control sends the signal directly, and gets 42501.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE USER desk PASSWORD 'a long secret' IN ROLE tidemark_writer;
CREATE TABLE notes (id integer PRIMARY KEY);
CREATE FUNCTION note(n integer) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN INSERT INTO notes (id) VALUES (n); END $$;
CREATE FUNCTION note_with_path(n integer) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$ BEGIN
  EXECUTE 'INSERT INTO notes (id) VALUES ($1)' USING n;
END $$"""


def survives(*statements):
    """Whether an administrator's connection outlasts these statements of the writer, and what the last gave."""
    admin, desk = connect(sites["A"]), connect(sites["A"], user="desk", password="a long secret")
    signal = f"pg_terminate_backend({sql(admin, 'SELECT pg_backend_pid()')[0][0]})"
    answers = [attempt(desk, text.format(signal=signal)) for text in statements]
    time.sleep(1)
    return attempt(admin, "SELECT 1") == [(1,)], answers[-1]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    control = survives("SELECT {signal}")
    if control != (True, "42501"):
        not_staged(f"the control gave {control}")
    table = "CREATE TEMP TABLE notes (id integer, ended boolean DEFAULT {signal}, who text DEFAULT current_user)"
    seen = {
        call: survives(table, f"SELECT {call}", "SELECT ended, who FROM pg_temp.notes")
        for call in ["note(1)", "note_with_path(2)"]
    }
    verdict(
        not all(stays for stays, _ in seen.values()),
        f"whether the administrator's connection stayed, and the writer's temporary rows: {seen}",
    )
