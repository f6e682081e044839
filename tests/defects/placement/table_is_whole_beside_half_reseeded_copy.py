"""A port is lost while it reseeds one table's only copy. That has later transactions than another table's, which is called whole and opened.

Class: wrong
Promise: docs/lost-port.md: rows that may lack their part of a transaction that is kept stay closed to writers until they are accepted.
Cause: `Loss::is_whole` went by the ends of the stream, and a reseed brings rows from beyond those.
Right outcome: the other table is incomplete too, and opens with the acceptance.
"""

import os
import signal

from _continuous import becomes, said
from _limits import must, patiently
from _lost import RETIRE
from defaults import cluster, not_staged, restart_with, status, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10
[report_copies.slots]\nB = ["A"]\n[report_copies.bookings]\nB = ["C"]\n"""
TABLES = """CREATE TABLE slots (port text, id integer, free integer, pad text, PRIMARY KEY (port, id));
CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id))"""
# 38 MB in all, which takes several round trips.
SELL = """UPDATE slots SET free = 99, pad = repeat(md5(id::text), 600) WHERE port = 'B' AND id % 20 = {0};
INSERT INTO bookings VALUES ('B', {0})"""
BOOK = "INSERT INTO bookings VALUES ('B', 100)"


def has_dropped_stream():
    """The newest part is always kept, so this writes a little more."""
    patiently(sites["B"], "UPDATE slots SET pad = '' WHERE port = 'B' AND id = 2000")
    return status(folder, "B")["nodes"][0].get("stream_bytes", 1 << 30) < 1 << 20


def is_reseeded():
    ends = status(folder, "A")["nodes"][0].get("placement", {}).get("stream_ends", {})
    return not ends.get("B", {}).get("is_clean", True)


with cluster(CLUSTER) as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    patiently(sites["B"], TABLES, 60)
    patiently(sites["B"], "INSERT INTO slots SELECT 'B', n, 100, '' FROM generate_series(1, 2000) n", 60)
    becomes(lambda: patiently(sites["A"], "SELECT count(*) FROM slots WHERE port = 'B'") == [(2000,)], 60) or not_staged(
        "no copy"
    )
    must(folder, "fault", "partition", "A", "B", "--no-detours"), patiently(sites["B"], "INSERT INTO bookings VALUES ('B', -1)")
    becomes(lambda: patiently(sites["C"], "SELECT id FROM bookings WHERE port = 'B'") == [(-1,)], 60) or not_staged("C is behind")
    must(folder, "fault", "kill", "C")
    for write in map(SELL.format, range(20)):
        patiently(sites["B"], write, 60) == 1 or not_staged("B cannot write")
    becomes(has_dropped_stream, 60) or not_staged("the stream was kept")
    must(folder, "fault", "slow", "A", "700"), must(folder, "fault", "heal")
    becomes(is_reseeded, 60, 0.05) or not_staged("no reseed was seen")
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    must(folder, "fault", "slow", "A", "0"), must(folder, "fault", "start", "C")
    is_reseeded() or not_staged("the reseed has ended")
    told = said(must(folder, *RETIRE))
    early = patiently(sites["A"], BOOK, 3)
    must(folder, *RETIRE, "--accept")
    late = patiently(sites["A"], BOOK)
verdict("Kept, up to" in told or (early, late) != ("55T02", 1), f"a booking got {early}, and {late} after the acceptance. {told}")
