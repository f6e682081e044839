"""A port is lost while it reseeds its table's only copy. `retire --backup URL` keeps that torn copy, although the port had saved all.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the port's rows as of its last saved second.
Cause: `Placement::can_be_continued` wanted a copy that ends exactly at its cut.
Right outcome: the heir has the rows as the port saved them. Before that, `backup --without` has the copy from before the reseed.
"""

import os
import pathlib
import signal

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import cluster, connect, not_staged, restart_with, sql, status, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[report_copies.slots]\nB = ["A"]\n[backup]\nto = "%s"\n'
# 38 MB in all, which takes several round trips.
SELL = "UPDATE slots SET free = 99, pad = repeat(md5(id::text), 600) WHERE port = 'B' AND id % 20 = {}"
FREE = "SELECT count(*), sum(free) FROM slots WHERE port = 'B'"


def has_dropped_stream():
    """The newest part is always kept, so this writes a little more."""
    patiently(sites["B"], "UPDATE slots SET pad = '' WHERE port = 'B' AND id = 2000")
    return status(folder, "B")["nodes"][0].get("stream_bytes", 1 << 30) < 1 << 20


def is_reseeded():
    ends = status(folder, "A")["nodes"][0].get("placement", {}).get("stream_ends", {})
    return not ends.get("B", {}).get("is_clean", True)


with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    patiently(sites["B"], "CREATE TABLE slots (port text, id integer, free integer, pad text, PRIMARY KEY (port, id))", 60)
    patiently(sites["B"], "INSERT INTO slots SELECT 'B', n, 100, '' FROM generate_series(1, 2000) n", 60)
    becomes(lambda: patiently(sites["A"], FREE) == [(2000, 200_000)], 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "A", "B")
    for write in ["DELETE FROM slots WHERE port = 'B' AND id IN (1, 1999)", *map(SELL.format, range(20))]:
        isinstance(patiently(sites["B"], write, 60), int) or not_staged("B cannot write")
    becomes(has_dropped_stream, 60) or not_staged("the stream was kept")
    sql(b := connect(sites["B"]), FREE), await_saved(url, b, "--without", "A")
    must(folder, "fault", "slow", "A", "700"), must(folder, "fault", "heal")
    becomes(is_reseeded, 60, 0.05) or not_staged("no reseed was seen")
    os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
    must(folder, "backup", rescue := f"{path}/../rescue", "--without", "B")
    is_reseeded() or not_staged("the reseed has ended")
    free = sum(int(line.split("\t")[2]) for line in pathlib.Path(rescue, "table-1.txt").read_text().splitlines())
    print(said(must(folder, "retire", "B", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")))
    rows = patiently(sites["A"], FREE)
verdict((free, rows) != (200_000, [(1998, 1998 * 99)]), f"the backup has {free} free, and the heir's count and sum are {rows}")
