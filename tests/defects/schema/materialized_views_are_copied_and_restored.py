"""Materialized views and extensions go through a backup and a dump, and a view is refreshed while another port is cut off.

Promise: docs/reports.md. They used to be refused.
"""

import subprocess

from _limits import must, patiently
from defaults import attempt, cluster, connect, sql, verdict

SITES = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[home_copies.fees]\nA = ["B"]\n'
SCHEMA = """CREATE SCHEMA ids; CREATE EXTENSION "uuid-ossp" SCHEMA ids;
CREATE TABLE calls (id uuid PRIMARY KEY DEFAULT ids.uuid_generate_v4(), berth text, fee int);
INSERT INTO calls (berth, fee) VALUES ('a', 1), ('a', 2), ('b', 4);
CREATE MATERIALIZED VIEW fees AS SELECT berth, sum(fee) FROM calls GROUP BY ROLLUP (berth);
CREATE UNIQUE INDEX ON fees (berth); COMMENT ON MATERIALIZED VIEW fees IS 'by berth';
ALTER MATERIALIZED VIEW fees RENAME sum TO total; CREATE VIEW dear AS SELECT * FROM fees WHERE total > 3;
CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM dear WITH NO DATA; CREATE UNIQUE INDEX ON later (count);
ALTER TABLE calls ADD note text; INSERT INTO calls (berth, fee) VALUES ('b', 8)"""
TOTAL = "SELECT total FROM dear WHERE berth IS NULL"
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


def code(connection, text):
    return str(attempt(connection, text))[:5]


with cluster(SITES) as (folder, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    expect("the copy", patiently(sites["B"], TOTAL), [(7,)])
    expect("refreshed elsewhere", code(connect(sites["B"]), "REFRESH MATERIALIZED VIEW fees"), "42501")
    must(folder, "backup", f"{folder}/saved")
    subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/dump.sql", sites["A"]["dsn"]], check=True)
    # As in PostgreSQL, a dump has no rows of the view, and refreshes it.
    for command, source, total in ("restore", "saved", 7), ("import", "dump.sql", 15):
        with cluster(SITES) as (new_folder, new_sites):
            must(new_folder, command, f"{folder}/{source}")
            expect(command, attempt(new := connect(new_sites["A"]), TOTAL), [(total,)])
            expect(f"{command}, without contents", code(new, "TABLE later"), "55000")
            expect(f"{command}, written", code(new, "DELETE FROM fees"), "42809")
            expect(f"{command}, the comment", attempt(new, "SELECT obj_description('fees'::regclass)"), [("by berth",)])
            expect(f"{command}, the extension", code(new, "DROP FUNCTION ids.uuid_nil"), "2BP01")
            sql(new, "INSERT INTO calls (berth, fee) VALUES ('c', 16); REFRESH MATERIALIZED VIEW CONCURRENTLY fees")
            expect(f"{command}, refreshed", attempt(new, TOTAL), [(31,)])
    must(folder, "fault", "partition", "B", "rest")
    sql(a, "REFRESH MATERIALIZED VIEW fees")
    expect("with B cut off", attempt(a, TOTAL), [(15,)])
verdict(bool(wrong), f"these differ: {wrong}")
