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

import http.server
import os
import tempfile
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

BYTES_PER_SECOND = 1_500_000


class Store(http.server.BaseHTTPRequestHandler):
    """As much of S3 as a backup needs, in memory."""

    protocol_version, objects = "HTTP/1.1", {}

    def log_message(self, *_):
        pass

    def carry(self, count):
        """Called for each piece of a body, in either direction."""

    def answer(self, code, body=b"", **headers):
        self.send_response(code)
        usual = {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": "Tue, 01 Jan 2030 00:00:00 GMT"}
        for name, value in (usual | headers).items():
            self.send_header(name, value)
        self.end_headers()
        for at in range(0, len(body), 8192):
            self.carry(len(body[at : at + 8192])), self.wfile.write(body[at : at + 8192])

    def do_PUT(self):
        body, length = bytearray(), int(self.headers["Content-Length"])
        while len(body) < length and (piece := self.rfile.read(min(8192, length - len(body)))):
            self.carry(len(piece)), body.extend(piece)
        if len(body) == length:
            self.objects[self.path.split("/", 2)[2]] = bytes(body)
            self.answer(200)

    def do_DELETE(self):
        self.objects.pop(self.path.split("/", 2)[2], None), self.answer(204)

    def do_GET(self):
        path, _, query = self.path.partition("?")
        if not query:
            body = self.objects.get(path.split("/", 2)[2])
            if body is not None and "Range" in self.headers:
                start = int(self.headers["Range"][6:].split("-")[0])
                return self.answer(206, body[start:], **{"Content-Range": f"bytes {start}-{len(body) - 1}/{len(body)}"})
            return self.answer(404) if body is None else self.answer(200, body)
        asked = dict(urllib.parse.parse_qsl(query))
        prefix = asked.get("prefix", "")
        keys = sorted(key for key in list(self.objects) if key.startswith(prefix) and key > asked.get("start-after", ""))
        if "delimiter" in asked:
            items = {
                f"<CommonPrefixes><Prefix>{prefix}{key[len(prefix) :].split('/')[0]}/</Prefix></CommonPrefixes>" for key in keys
            }
        else:
            items = [
                f"<Contents><Key>{key}</Key><Size>1</Size><LastModified>2030-01-01T00:00:00Z</LastModified></Contents>"
                for key in keys
            ]
        self.answer(200, f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode())


def serve(handler):
    """Starts the store on loopback, and points every later command at it, with made-up credentials."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ.get("STORE_PORT", 0))), handler)
    server.handle_error = lambda *_: None
    server.socket.listen(256)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{server.server_port}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1")
    os.environ.update(
        AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up-too", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1"
    )
    return server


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
