"""A handler of `SELECT ... INTO STRICT` sees the `FOUND` and `ROW_COUNT` of the statement before, so it takes the wrong branch.

Class: wrong
Promise: docs/triggers.md: "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15."
Cause: `run_into` (crates/sql/src/run/routine.rs) set them only after it had judged the number of rows.
Right outcome: they are those of the statement that failed. The other cases are two small differences in names and catalogs.
"""

from defaults import cluster, connect, sql, verdict

SCHEMA = """CREATE FUNCTION seen(before int, rows int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
        PERFORM FROM generate_series(1, before);
        SELECT g INTO STRICT n FROM generate_series(1, rows) g;
    EXCEPTION WHEN OTHERS THEN GET DIAGNOSTICS n = ROW_COUNT; RETURN FOUND || ' ' || n; END $$;
    CREATE DOMAIN teu AS int NOT NULL; CREATE TABLE slots (size teu)"""
CASES = {
    "SELECT seen(5, 0), seen(0, 5)": [("false 0", "true 2")],
    "SELECT to_json(s)::text FROM (SELECT (SELECT 1)::int) s": [('{"?column?":1}',)],
    "SELECT is_nullable FROM information_schema.columns WHERE table_name = 'slots'": [("NO",)],
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    wrong = {text: seen for text, rows in CASES.items() if (seen := sql(a, text)) != rows}
verdict(bool(wrong), f"these differ: {wrong}")
