"""`pg_dump` sets a serial column's sequence below ids in that very column, once a row that another site inserted has become the dumping site's own.

Class: wrong
Promise: docs/moving.md: a sequence is dumped past the values in the columns that own it; docs/sequences.md: "No value is given twice".
Cause: crates/sql/src/run/dumped_counter.rs takes "a row that only this site writes got its default here". An UPDATE of the owner
column moves a group's row, with another member's id, to this site.
Right outcome: the dumped sequence is at or past the dumped ids. The control dumps before the row is moved.
"""

import re
import subprocess

from defaults import cluster, connect, not_staged, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n[report_copies.boxes]\nB = ["A"]\n'


def dumped(site):
    text = subprocess.run(["pg_dump", "--no-owner", site["dsn"]], capture_output=True, text=True, check=True).stdout
    return int(re.search(r"setval\('public.boxes_id_seq', (\d+)", text)[1]), max(map(int, re.findall(r"^(\d+)\t", text, re.M)))


with cluster(TOML) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE boxes (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
    sql(b, "INSERT INTO boxes (port) VALUES ('G')")
    if (control := dumped(sites["A"]))[0] < control[1]:
        not_staged(f"the control gave {control}")
    if sql(a, "UPDATE boxes SET port = 'A' WHERE port = 'G'") != 1:
        not_staged("the row was not moved")
    counter, highest = dumped(sites["A"])
verdict(counter < highest, f"the dump sets the sequence to {counter}, and has the id {highest}")
