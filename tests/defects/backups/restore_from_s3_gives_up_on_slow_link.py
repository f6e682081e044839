"""A sound backup in S3 cannot be restored over a steady link of 12 Mbit/s: each try ends after 30 s, with "nothing was restored".

Class: promise
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose", from "a bucket of any S3-compatible store". It names no
least speed, and no setting for a time limit.
Cause: crates/archive/src/bucket.rs, Bucket::open, keeps object_store's default `timeout` of 30 s. That is not for a stall: it runs from the
connect to the body's last byte. crates/archive/src/merge.rs asks for 16 objects of 4 MiB at once (SEGMENTS_AHEAD, for EACH site), which share
the link, so all must arrive within 30 s: 18 Mbit/s for one site, and 250 for 14, on every machine that restores. The library would resume a body
by a Range request, but Bucket::open sets `retry_timeout` to 20 s, which is counted from the first try. So no request that times out is ever
tried again, and one stalled connection among the day's 86,400 segments of a site ends a restore too.
Right outcome: a restore that is making progress goes on (`read_timeout` in the place of `timeout`), and a stalled request is tried again.
"""

import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved
from _s3 import Store, serve
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

BYTES_PER_SECOND = 1_500_000


class Link(Store):
    """Each bucket has the same objects. `slow` is behind one shared link, and `stall` leaves one request unanswered."""

    lock, free_at, has_stalled = threading.Lock(), 0, False

    def carry(self, count):
        if self.path.startswith("/slow"):
            with Link.lock:
                until = Link.free_at = max(Link.free_at, time.monotonic() - 0.05) + count / BYTES_PER_SECOND
            time.sleep(max(0, until - time.monotonic()))

    def do_GET(self):
        if self.path.startswith("/stall") and "/log/" in self.path and not Link.has_stalled:
            Link.has_stalled = True
            time.sleep(100)
        super().do_GET()


def restore(bucket):
    with tempfile.TemporaryDirectory() as tmp:
        began, done = time.monotonic(), tidemark(f"{tmp}/new", "restore", f"s3://{bucket}/t", "--no-start")
    why = f" ({done.stderr.strip()[-60:]})" if done.returncode else ""
    return done.returncode, f"exits {done.returncode} after {time.monotonic() - began:.0f} s{why}"


serve(Link)
with cluster('[sites]\nA = 1\n[backup]\nto = "s3://fast/t"\n') as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE scans (port text, id integer, image bytea, PRIMARY KEY (port, id))")
    for batch in range(140):
        values = [value for n in range(10) for value in (10 * batch + n, os.urandom(50_000))]
        a.cursor().execute("INSERT INTO scans VALUES " + ", ".join(["('A', %s, %s)"] * 10), values)
    await_saved("s3://fast/t", a)
saved = sum(map(len, Store.objects.values()))
control = restore("fast")
if control[0] or saved < 70_000_000:
    not_staged(f"{saved} bytes are saved, and a restore at full speed {control[1]}")
slow, stall = ThreadPoolExecutor().map(restore, ["slow", "stall"])
verdict(
    slow[0] or stall[0],
    f"a restore of {saved >> 20} MiB at full speed {control[1]}; at 12 Mbit/s it {slow[1]}; with one stalled request it {stall[1]}",
)
