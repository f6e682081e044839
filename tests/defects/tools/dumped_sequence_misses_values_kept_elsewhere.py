"""`pg_dump` sets a sequence below a value that another site drew, if that is in no key and no column that owns or defaults to it.

Class: wrong
Promise: P89, "A sequence gives no value twice".
Cause: a site knows only its own counter, and `dumped_counter` guesses the others' from the rows.
Right outcome: the dump's setval is at or past the value, or the dump is refused. The control's column has the default.
"""

import re
import subprocess

from _limits import patiently
from defaults import cluster, connect, not_staged, sql, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[report_copies.t]\nB = ["A"]\n') as (_, sites):
    columns = "port text, id int, control bigint DEFAULT nextval('control'), invoice bigint, PRIMARY KEY (port, id)"
    sql(connect(sites["A"]), f"CREATE SEQUENCE control; CREATE SEQUENCE invoice; CREATE TABLE t ({columns})")
    [(control, invoice)] = patiently(
        sites["B"], "INSERT INTO t VALUES ('B', 1, DEFAULT, nextval('invoice')) RETURNING control, invoice"
    )
    text = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True, check=True).stdout
dumped = {name: int(value) for name, value in re.findall(r"setval\('public.(\w+)', (\d+)", text)}
if dumped["control"] < control:
    not_staged("the control is behind")
verdict(dumped["invoice"] < invoice, f"B drew {invoice}, and the sequence is dumped at {dumped['invoice']}")
