"""`pg_dump` succeeds, but sets the sequence below ids that are in the same dump, so PostgreSQL will give those ids again.

Class: wrong
Promise: P89, "A sequence gives no value twice". docs/moving.md excuses it: "A sequence is dumped with the counter of the site that you ask".
Cause: reading a sequence as a table gives `last_value` of the asked site's counter, also to a session that dumps every site's rows.
Right outcome: the dump's setval is at or above its highest id, or the dump is refused.
"""

import re
import subprocess
import time

from _limits import patiently, said
from defaults import cluster, connect, not_staged, sql, verdict


def dumped(drawers):
    with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.bookings]\nB = ["A"]\n') as (folder, sites):
        sql(connect(sites["A"]), "CREATE TABLE bookings (port text, id bigserial, PRIMARY KEY (port, id))")
        for name in drawers:
            patiently(sites[name], f"INSERT INTO bookings (port) VALUES ('{name}')")
        time.sleep(1)
        done = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True)
        if done.returncode:
            return print(said(done))
        return int(re.search(r"setval\('[^']*', (\d+)", done.stdout)[1]), max(
            map(int, re.findall(r"^[AB]\t(\d+)$", done.stdout, re.M))
        )


control, both = dumped("AA"), dumped("AB")
if not control or control[0] < control[1]:
    not_staged(f"when one site draws: {control}")
verdict(bool(both) and both[0] < both[1], f"(setval, highest id) is {both} when two sites have drawn, and {control} when one has")
