"""After a called procedure has replaced a view or a sequence, or changed an enum or a domain, its block silently goes on with the old one.

Class: wrong. It reads the old view's fee, the old labels and the dropped sequence's `last_value`, and a value passes the domain's CHECK.
Promise: "A statement that succeeds has PG's rows and effects. The rest gets `0A000`".
Cause: `notice_schema_changes` (crates/sql/src/run/dynamic.rs) marks the block's plan as outdated, and only rows of tables, calls and
functions of sequences ask `require_current`. A view with no table, a sequence in FROM, a domain's cast and an enum's labels do not.
Right outcome: what the control gives, or 0A000.
The control has the same DDL in the block itself.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE VIEW tariff AS SELECT 10 AS fee;
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE DOMAIN depth AS int;
CREATE SEQUENCE ids START 77;
CREATE PROCEDURE run(ddl text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE ddl; END $$"""
CHANGES = {
    "(SELECT fee FROM tariff)": "CREATE OR REPLACE VIEW tariff AS SELECT 20 AS fee",
    "enum_range(NULL::state)": "ALTER TYPE state RENAME VALUE 'closed' TO 'shut'",
    "(-1)::depth": "ALTER DOMAIN depth ADD CHECK (VALUE > 0)",
    "(SELECT last_value FROM ids)": "DROP SEQUENCE ids; CREATE SEQUENCE ids",
}


def seen_after(change, value):
    sql(connection, "BEGIN")
    answer = attempt(connection, f"DO $$ BEGIN {change}; RAISE NOTICE '%', {value}; END $$")
    sql(connection, "ROLLBACK")
    return answer if isinstance(answer, str) else connection.notices[-1].split()[-1]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if (control := [seen_after(ddl, value) for value, ddl in CHANGES.items()]) != ["20", "{open,shut}", "23514", "1"]:
        not_staged(f"the control gave {control}")
    seen = [seen_after(f"CALL run($ddl${ddl}$ddl$)", value) for value, ddl in CHANGES.items()]
    verdict(
        any(it not in (right, "0A000") for it, right in zip(seen, control, strict=True)),
        f"the blocks saw {seen}, and should see {control}",
    )
