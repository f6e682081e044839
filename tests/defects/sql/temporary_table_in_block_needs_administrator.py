"""A writer's `DO` block that makes a temporary table gets `42501`, although that role may make one outside a block.

Class: promise
Promise: docs/reports.md: "`CREATE TEMP TABLE`, also with `AS` and `ON COMMIT`, takes a role in `tidemark_writer`."
Cause: DDL in a block takes an administrator, whatever it makes.
Right outcome: the block runs. One that makes a lasting table still gets `42501`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STAGING = "CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 1 AS id"
AROUND = f"""CREATE TABLE rates (id int); CREATE USER auditor PASSWORD 'a long secret' IN ROLE tidemark_reader;
    CREATE FUNCTION stage() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN {STAGING}; END $$"""
BLOCKS = {
    "CREATE TEMP TABLE own (id int); CREATE INDEX ON own (id); INSERT INTO own VALUES (1); TRUNCATE own; DROP TABLE own": -1,
    "CREATE TEMP TABLE own (id int); DROP TABLE own, rates": "0A000",
    "TRUNCATE rates": "42501",
    "CREATE INDEX ON rates (id)": "42501",
    "EXECUTE 'CREATE ROLE boss'": "42501",
    "PERFORM stage()": "42501",
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(connect(sites["A"]), "CREATE USER clerk PASSWORD 'a long secret' IN ROLE tidemark_writer")
    clerk = connect(sites["A"], user="clerk", password="a long secret")
    if (control := attempt(clerk, STAGING)) != 1:
        not_staged(f"outside a block: {control}")
    temporary, lasting = (attempt(clerk, f"DO $$ BEGIN {text}; END $$") for text in (STAGING, "CREATE TABLE kept (id int)"))
    sql(connect(sites["A"]), AROUND)
    reader = connect(sites["A"], user="auditor", password="a long secret")
    wrong = {text: seen for text, end in BLOCKS.items() if (seen := attempt(clerk, f"DO $$ BEGIN {text}; END $$")) != end}
    by_reader = attempt(reader, f"DO $$ BEGIN {STAGING}; END $$")
verdict(
    (temporary, lasting, by_reader) != (-1, "42501", "42501") or bool(wrong),
    f"a temporary table in a block gave {temporary}, a lasting one {lasting}, a reader's {by_reader}, and these differ: {wrong}",
)
