"""pg_dump succeeds, but its file cannot be loaded: a view, a default or a function comes before the sequence, table or function that it names.

PostgreSQL stops at that line with 42P01 or 42883, before any row is loaded. It depends on the names: with no dependency to go by,
pg_dump sorts by kind and then by name. A function whose argument's default draws from a sequence is out of order under any names.
The control has the same kinds of object, under names that happen to sort well. The script needs pg_dump 15, as PG_DUMP or on the PATH.

Class: promise
Promise: docs/moving.md, "Moving out": `pg_dump --no-owner -f back.sql "$TIDEMARK"`, then `psql -v ON_ERROR_STOP=1 -f back.sql
"$POSTGRES"`. "The dump has the schema, the rows, the comments and the privileges on tables, views, sequences and functions."
Cause: crates/sql/src/system/tables/relations.rs, `dependencies` and `dependencies_with_functions`: `pg_depend` has no row for a
relation that a view names in a string, nor for anything in an argument's default. `sequences_drawn` in system/definitions.rs knows only `nextval`.
Right outcome: each object comes after what it names, as in a dump of PostgreSQL.
"""

import os
import subprocess

from defaults import cluster, connect, failed, not_staged, sql, verdict

# The schema, the statement that must come first, and the one that needs it.
CASES = {
    "view with nextval": ("CREATE SEQUENCE {0}; CREATE VIEW {1} AS SELECT nextval('{0}')", "SEQUENCE", "VIEW"),
    "view with a table's size": (
        "CREATE TABLE {0} (id integer PRIMARY KEY); CREATE VIEW {1} AS SELECT pg_table_size('{0}')",
        "TABLE",
        "VIEW",
    ),
    "default with currval": (
        "CREATE SEQUENCE {0}; CREATE TABLE {1} (id integer PRIMARY KEY, batch bigint DEFAULT currval('{0}'))",
        "SEQUENCE",
        "TABLE",
    ),
    "argument's default calls a function": (
        "CREATE FUNCTION {0}() RETURNS integer LANGUAGE sql AS 'SELECT 3';"
        "CREATE FUNCTION {1}(days integer DEFAULT {0}()) RETURNS integer LANGUAGE sql AS 'SELECT days'",
        "FUNCTION",
        "FUNCTION",
    ),
}
UNDER_ANY_NAMES = {
    "argument's default with nextval": (
        "CREATE SEQUENCE {0}; CREATE FUNCTION {1}(id bigint DEFAULT nextval('{0}')) RETURNS bigint LANGUAGE sql AS 'SELECT id'",
        "SEQUENCE",
        "FUNCTION",
    ),
}


def out_of_order(cases, needed, user):
    with cluster("[sites]\nA = 1\n") as (_, sites):
        a = connect(sites["A"])
        for n, (schema, *_) in enumerate(cases.values()):
            sql(a, schema.format(f"{needed}{n}", f"{user}{n}"))
        dump = subprocess.run(
            [os.environ.get("PG_DUMP", "pg_dump"), "--no-owner", sites["A"]["dsn"]], capture_output=True, text=True
        )
    if dump.returncode:
        failed(dump.stderr)

    def place(kind, name):
        return dump.stdout.index(f"CREATE {kind} public.{name}")

    return [
        name
        for n, (name, (_, first, second)) in enumerate(cases.items())
        if place(first, f"{needed}{n}") > place(second, f"{user}{n}")
    ]


control = out_of_order(CASES, "berth", "voyage")
if control:
    not_staged(f"the control is out of order: {control}")
wrong = out_of_order(CASES | UNDER_ANY_NAMES, "voyage", "berth")
verdict(bool(wrong), f"{len(wrong)} of 5 come before what they name: {wrong}; in the control 0 of 4")
