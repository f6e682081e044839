"""B is cut off from its holder A, saves some writes, and is lost."""

import contextlib

from _continuous import await_saved, becomes, store
from _limits import must
from defaults import attempt, cluster, connect, not_staged, sql

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 100 }\nB.C = 10\n[report_copies.sailings]\nB = ["A"]
[report_copies.bookings]\nB = ["A"]\n[report_copies.notes]\nB = ["C"]\n[backup]\nto = "%s"\n"""
TABLES = """CREATE TABLE sailings (port text, n int, free int, x text, y text, PRIMARY KEY (port, n)); CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port);
CREATE TABLE bookings (port text, id int, n int, PRIMARY KEY (port, id), FOREIGN KEY (port, n) REFERENCES sailings)"""
RETIRE = ["retire", "B", "--heir", "A", "--yes", "--lost"]
UNACCEPTED = "SET tidemark.use_unaccepted_rows = on; "


@contextlib.contextmanager
def lost_after(*writes, before="SELECT"):
    with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):

        def arrives(site, table, count):
            query = f"SELECT count(*) FROM {table} WHERE port = 'B'"
            becomes(lambda: attempt(connect(sites[site]), query) == [(count,)], 60) or not_staged(f"{site} is behind")

        sql(b := connect(sites["B"]), TABLES), sql(b, "INSERT INTO sailings SELECT 'B', n, 1 FROM generate_series(1, 3) n")
        sql(b, before)
        arrives("A", "sailings", 3)
        must(folder, "fault", "partition", "B", "A", "--no-detours")
        for write in [*writes, "INSERT INTO notes VALUES ('B')"]:
            sql(b, write)
        arrives("C", "notes", 1)
        await_saved(url, b, "--without", "A")
        must(folder, "fault", "kill", "B")
        yield folder, sites, url
