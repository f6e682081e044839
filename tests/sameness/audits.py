"""Queries that show whether each index equals its table, each valid constraint holds, and the catalogs are PostgreSQL's."""

import re

from generator import OPEN
from holes import quoted
from twins import rows_query
from ways import Transaction

OURS = "connamespace::regnamespace::text IN ('public', 'ops')"
NAME = "conname"
if "notice_and_check_name_differ" in OPEN:
    NAME = "CASE WHEN contypid = 0 THEN conname ELSE rtrim(conname, '123456789') END"
CATALOGS = [
    """SELECT table_schema::text, table_name::text, column_name::text, is_nullable::text, is_generated::text, is_identity::text
        FROM information_schema.columns WHERE table_schema IN ('public', 'ops')""",
    """SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relnamespace::regnamespace::text IN ('public', 'ops') AND relkind IN ('r', 'v', 'm') AND attnum > 0 AND NOT attisdropped""",
    f"SELECT conrelid::regclass::text, {NAME}, contype, convalidated, condeferrable, condeferred FROM pg_constraint WHERE {OURS}",
    "SELECT schemaname, tablename, indexname FROM pg_indexes WHERE schemaname IN ('public', 'ops')",
    "SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger WHERE NOT tgisinternal",
]


def of_index(table, index, mine, values_of):
    """Reads it in its order, and seeks some of its values. An entry that is missing, stale or misplaced changes an answer."""
    keys = [f"({key})" for key in index["keys"] if key != "port" and not key.startswith("drawn")]
    if not keys:
        return
    source = f"FROM {table.name} WHERE {mine} AND ({index['predicate'] or 'true'})"
    yield f"SELECT id, {keys[0]} IS NULL {source} ORDER BY {', '.join(keys)}"
    yield f"SELECT id {source} AND {keys[0]} IS NOT NULL"
    for (value,) in values_of(f"SELECT DISTINCT {keys[0]}::text {source} AND {keys[0]} IS NOT NULL ORDER BY 1 LIMIT 4"):
        yield f"SELECT id {source} AND {keys[0]} = {quoted(value)}"
    if index["is_unique"]:
        # No index serves an order by these texts.
        yield f"SELECT count(*) {source} GROUP BY ROW({', '.join(keys)})::text HAVING count(*) > 1"


def of_constraints(table, mine):
    for constraint in (it for it in table.constraints if it["is_valid"]):
        if constraint["check"]:
            yield f"SELECT id FROM {table.name} WHERE {mine} AND ({constraint['check']}) IS FALSE"
        if found := re.match(r"FOREIGN KEY \((?:port, )?(\w+)\) REFERENCES ([\w.]+)\(", constraint["definition"]):
            yield f"SELECT id FROM {table.name} WHERE {mine} AND {found[1]} NOT IN (SELECT id FROM {found[2]} WHERE {mine})"
    for column in table.shown:
        for _, check, is_valid in column.type.checks:
            if is_valid:
                yield f"SELECT id FROM {table.name} WHERE {mine} AND ({re.sub(r'VALUE(?!S)', column.name, check)}) IS FALSE"


def audits(twins):
    """PostgreSQL has the same rows, and keeps its constraints and indexes. So it has the right answer to each."""
    reference = twins.pair("A")[1]

    def values_of(query):
        return reference.string([query])[0].rows

    yield Transaction(CATALOGS, kind="audit")
    for owner, held in twins.layout.held.items():
        for table in twins.catalog.of_kind("table", "summary", "view"):
            if not table.has("id") or not table.is_filled or owner != "A" and not table.has("port"):
                continue
            if table.kind == "view":
                queries = [rows_query(table, owner)] * (owner == "A")
            else:
                # A copy has its own entries.
                mines = [f"port = '{it}'" for it in held if it in twins.layout.held] if table.has("port") else ["true"]
                queries = [
                    query for mine in mines for index in table.indexes for query in of_index(table, index, mine, values_of)
                ]
                queries += of_constraints(table, f"port = '{owner}'" if table.has("port") else "true")
            if queries:
                yield Transaction(queries, owner, owner, kind="audit")
