"""A writer's `DO` block that makes a temporary table gets `42501`, although that role may make one outside a block.

Class: promise
Promise: docs/reports.md: "`CREATE TEMP TABLE`, also with `AS` and `ON COMMIT`, takes a role in `tidemark_writer`."
Cause: DDL in a block takes an administrator, whatever it makes.
Right outcome: the block runs. One that makes a lasting table still gets `42501`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STAGING = "CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 1 AS id"

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(connect(sites["A"]), "CREATE USER clerk PASSWORD 'a long secret' IN ROLE tidemark_writer")
    clerk = connect(sites["A"], user="clerk", password="a long secret")
    if (control := attempt(clerk, STAGING)) != 1:
        not_staged(f"outside a block: {control}")
    temporary, lasting = (attempt(clerk, f"DO $$ BEGIN {text}; END $$") for text in (STAGING, "CREATE TABLE kept (id int)"))
verdict((temporary, lasting) != (-1, "42501"), f"a temporary table in a block gave {temporary}, and a lasting one {lasting}")
