#!/usr/bin/python3
"""A cursor over `pg_indexes` or its kin shows a definition as it was before its transaction's DDL. PostgreSQL writes that text at each fetch (P96).

A cursor over the other columns of those tables must go on.
"""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE t (id serial, berth int CONSTRAINT few CHECK (berth < 9)); CREATE INDEX i ON t (berth); CREATE VIEW v AS SELECT berth FROM t;
    CREATE FUNCTION f(n bigint DEFAULT nextval('t_id_seq')) RETURNS bigint AS 'SELECT n' LANGUAGE sql"""
CHANGES = "ALTER TABLE t RENAME berth TO moved; ALTER SEQUENCE t_id_seq RENAME TO moved"
# A column that the changes alter, one that they do not, and where both are.
CASES = [("indexdef", "indexname", "pg_indexes WHERE indexname = 'i'"), ("definition", "viewname", "pg_views WHERE viewname = 'v'"),
         ("*", "tablename", "pg_indexes WHERE indexname = 'i'"), ("d", "c", "pg_views AS it (a, b, c, d) WHERE b = 'v'"),
         ("column_default", "data_type", "information_schema.columns WHERE table_name = 't' AND column_name = 'id'"),
         ("view_definition", "table_name", "information_schema.views WHERE table_name = 'v'"),
         ("parameter_default", "parameter_name", "information_schema.parameters WHERE parameter_name = 'n'"),
         ("check_clause", "constraint_name", "information_schema.check_constraints WHERE constraint_name = 'few'")]


def fetched(query, change):
    for text in "BEGIN", f"DECLARE c CURSOR FOR SELECT {query}", change:
        sql(client, text)
    told = attempt(client, "FETCH 1 c")
    sql(client, "ROLLBACK")
    return told


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    wrong = []
    for altered, kept, source in CASES:
        if (told := fetched(f"{altered} FROM {source}", CHANGES)) != "0A000" and "moved" not in str(told):
            wrong.append(f"{altered} gave {told}")
        for column, change in (kept, CHANGES), (altered, "DELETE FROM t"):
            if (told := fetched(f"{column} FROM {source}", change)) != sql(client, f"SELECT {column} FROM {source}"):
                wrong.append(f"{column} after {change} gave {told}")
    verdict(bool(wrong), "; ".join(wrong) or "no old definition was shown")
