"""`pg_dump` sets a sequence behind values that another site has drawn or set, and that no row has.

Class: wrong
Promise: P89, "A sequence gives no value twice".
Cause: a site knew only its own counter.
Right outcome: each sequence is dumped at B's last value, or a little further on.
"""

import re
import subprocess

from _limits import becomes, patiently
from defaults import cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
    sql(connect(sites["A"]), "CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -3; CREATE SEQUENCE moved")
    [(up, down)] = patiently(sites["B"], "SELECT max(nextval('up')), min(nextval('down')) FROM generate_series(1, 1000)")
    [(moved,)] = patiently(sites["B"], "SELECT setval('moved', last_value + 50) FROM moved")

    def gaps():
        text = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True, check=True).stdout
        dumped = {name: int(value) for name, value in re.findall(r"setval\('public.(\w+)', (-?\d+)", text)}
        return [dumped["up"] - up, (down - dumped["down"]) / 3, dumped["moved"] - moved]

    is_right = becomes(lambda: all(gap in range(200) for gap in gaps()), 30)
    seen = gaps()
verdict(not is_right, f"the dump is ahead by {seen} values")
