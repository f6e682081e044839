"""While `restore FOLDER` is unfinished, an application that logs in as the first administrator sells a seat that the backup has as sold.

Class: wrong
Promise: P115, a restore reproduces the rows.
Cause: crates/tidemark/src/commands/backup/restore.rs closed only incomplete rows to writers.
Right outcome: the sale and TRUNCATE are refused, and a backup is not called whole. Once the restore has been run again, that seat is sold
and the next is for sale.
"""

import subprocess
import tempfile

from _continuous import becomes
from _limits import must, patiently
from defaults import BIN, attempt, cluster, connect, not_staged, sql, tidemark, verdict

ONE, SEATS = "[sites]\nA = 1\n", 300_000

with tempfile.TemporaryDirectory() as tmp:
    with cluster(ONE) as (folder, sites):
        sql(a := connect(sites["A"]), "CREATE TABLE sold (port text, seat integer, PRIMARY KEY (port, seat))")
        for first in range(0, SEATS, 20_000):
            sql(a, f"INSERT INTO sold SELECT 'A', generate_series({first} + 1, {first} + 20000)")
        must(folder, "backup", f"{tmp}/saved")
    with cluster(ONE) as (folder, sites), subprocess.Popen([BIN, "restore", f"{tmp}/saved", "--dir", folder]) as restore:
        a = connect(sites["A"])
        has_table = becomes(lambda: attempt(a, "SELECT 1 FROM sold WHERE false") in ([], "55T02"), 60, 0.002)
        restore.kill()
        has_table or not_staged("the restore made no table")
        restore.wait()
        sell = "INSERT INTO sold VALUES ('A', {})".format
        early = patiently(sites["A"], sell(SEATS), 3)
        early != "23505" or not_staged("the last row is back already")
        nightly = [
            tidemark(folder, *words).returncode for words in (["backup", f"{tmp}/part"], ["restore", f"{tmp}/part", "--check"])
        ]
        emptied = attempt(a, "TRUNCATE sold")
        again = tidemark(folder, "restore", f"{tmp}/saved").returncode
        seen = [early, nightly, emptied, again, patiently(sites["A"], sell(SEATS)), patiently(sites["A"], sell(SEATS + 1))]
        seen.append(tidemark(folder, "backup", f"{tmp}/whole").returncode)
verdict(
    seen != ["55T02", [1, 1], "55T02", 0, "23505", 1, 0],
    f"the sale of the last seat, a backup and its check, TRUNCATE, the second run, that sale, another, and a backup: {seen}",
)
