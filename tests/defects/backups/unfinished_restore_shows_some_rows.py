"""While `restore FOLDER` is unfinished, a read finds only some of a table's rows.

Class: wrong
Promise: docs/backups.md: a table cannot be used until its restore has ended.
Cause: only writes looked at `Table::awaits_restore`.
Right outcome: every way to read it is refused, at the owner and at a holder. A holder that has been cut off from the rows never has a part.
"""

import io
import subprocess
import tempfile

import psycopg2
from _continuous import becomes
from _limits import must, patiently
from defaults import BIN, attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB.C = 5\n[report_copies.sold]\nB = ["C"]\n'
SEATS, COUNT = 200_000, "SELECT count(*) FROM sold WHERE port = 'B'"
SCHEMA = f"""CREATE TABLE sold (port text, seat integer, price integer, PRIMARY KEY (port, seat)); CREATE INDEX ON sold (port, price);
CREATE FUNCTION seats() RETURNS bigint LANGUAGE sql AS $$ {COUNT} $$"""
READS = [
    COUNT,
    "SELECT 1 FROM sold WHERE port = 'B' AND seat = 1",
    "SELECT price FROM sold WHERE port = 'B' AND price = 0 LIMIT 1",
    "SELECT seats()",
    "SELECT count(*) FROM shown",
    "SELECT 1 FROM generate_series(1, 2) n WHERE EXISTS (SELECT FROM sold WHERE port = 'B' AND seat = n)",
    "BEGIN; DECLARE c CURSOR FOR SELECT seat FROM sold WHERE port = 'B'; FETCH 1 FROM c",
    "SELECT count(*) FROM tidemark.changes('sold', 'B', '0', 10)",
    "SELECT tidemark.feed_cursor('sold', 'B')",
    "SET tidemark.use_unaccepted_rows = on; " + COUNT,
]


def copy_out(site):
    try:
        connect(site).cursor().copy_expert("COPY (SELECT * FROM sold WHERE port = 'B') TO STDOUT", io.StringIO())
    except psycopg2.Error as error:
        return error.pgcode
    return "copied"


with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER, "--memory", "512") as (folder, sites):
        patiently(sites["B"], SCHEMA)
        for first in range(0, SEATS, 20_000):
            patiently(sites["B"], f"INSERT INTO sold SELECT 'B', generate_series({first} + 1, {first} + 20000), 0")
        must(folder, "backup", f"{tmp}/saved")
    with cluster(CLUSTER, "--memory", "512") as (folder, sites):
        restore = [BIN, "restore", f"{tmp}/saved", "--dir", folder]
        sql(b := connect(sites["B"]), "SET tidemark.restoring = on")
        with subprocess.Popen(restore) as first:
            has_rows = becomes(lambda: attempt(b, READS[1]) == [(1,)], 120, 0.002)
            first.kill()
        has_rows and sql(b, COUNT) < [(SEATS,)] or not_staged("the restore was not stopped halfway")
        patiently(sites["A"], "CREATE VIEW shown AS SELECT * FROM sold WHERE port = 'B'")
        seen = {(site, it): patiently(sites[site], it, 0.5) for site in "BC" for it in READS}
        seen |= {(site, "COPY"): copy_out(sites[site]) for site in "BC"}
        shown = {read: answer for read, answer in seen.items() if answer != "55T02"}
        is_saved = tidemark(folder, "backup", f"{tmp}/part").returncode == 0
        patiently(sites["A"], "DROP VIEW shown"), must(folder, "fault", "partition", "B", "C", "--no-detours")
        counts = set()
        with subprocess.Popen(restore) as second:

            def count():
                counts.add(str(attempt(connect(sites["C"]), COUNT)))
                return second.poll() is not None

            becomes(count, 25, 0.05), count(), must(folder, "fault", "heal"), becomes(count, 120, 0.01)
        becomes(lambda: count() and str([(SEATS,)]) in counts, 60, 0.01)
verdict(
    bool(shown) or is_saved or counts - {"55T02"} != {str([(SEATS,)])} or second.returncode != 0,
    f"not refused: {shown}; a backup was made: {is_saved}; the holder counted {counts}; the restore ended with {second.returncode}",
)
