"""`pg_dump` sets a sequence behind numbers in the dumped rows, after a retirement and a restore.

Class: wrong
Promise: docs/moving.md: "A sequence is dumped past the furthest that has arrived, which covers every dumped row".
Cause: a backup keeps no note, and no counter of a retired site.
Right outcome: the sequence is at or past the rows, after either kind of backup, and after a second restore. The control is the dump just before the backup.
"""

import re
import subprocess
import tempfile

from _limits import becomes, must, patiently, restored, saved_position
from defaults import cluster, connect, not_staged, sql, verdict

SITES = (
    '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n[report_copies.invoices]\nB = ["A"]\nC = ["A"]\n'
)
LEFT = '[sites]\nA = 1\nC = 1\n[links]\nA = { C = 2 }\n[retired]\nB = "A"\n[report_copies.invoices]\nC = ["A"]\n'
DRAW = "INSERT INTO invoices SELECT 'B', gen_random_uuid(), nextval('s') FROM generate_series(1, 10)"


def gap(site):
    text = subprocess.run(["pg_dump", site["dsn"]], stdout=subprocess.PIPE, text=True, check=True).stdout
    return int(re.search(r"setval\('public.s', (\d+)", text)[1]) - max(map(int, re.findall(r"(?m)^B\t.*\t(\d+)$", text)))


with tempfile.TemporaryDirectory() as store, cluster(f'{SITES}[backup]\nto = "file://{store}"\n') as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SEQUENCE s; CREATE TABLE invoices (port text, id uuid, number bigint, PRIMARY KEY (port, id))")
    patiently(sites["B"], DRAW)
    must(folder, "retire", "B", "--heir", "A", "--yes", "--timeout", "120")
    becomes(lambda: gap(sites["A"]) >= 0, 30) or not_staged("the dump is behind before the backup")
    sql(a, "INSERT INTO invoices VALUES ('A', gen_random_uuid(), 0)"), saved_position(a, f"file://{store}")
    must(folder, "backup", f"{folder}/../saved"), must(folder, "down")
    with restored(f"file://{store}") as (_, new_sites):
        gaps = [gap(new_sites["A"])]
    for source, target in ("saved", "second"), ("second", "third"):
        with cluster(LEFT) as (new_folder, new_sites):
            must(new_folder, "restore", f"{folder}/../{source}"), must(new_folder, "backup", f"{folder}/../{target}")
            gaps.append(gap(new_sites["A"]))
verdict(min(gaps) < 0, f"the sequence is ahead of the dumped rows by {gaps}")
