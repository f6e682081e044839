#!/usr/bin/python3
"""An S3 store's refusal is passed on whole, with the session token that it quotes.

S3 quotes the token in `ExpiredToken`, and the store here, on loopback, does the same. `Saver::step` (crates/archive/src/saver.rs) keeps the error's
whole text for the log and the status.
"""

import http.server
import os
import pathlib
import threading
import time

from common import cluster, not_staged, tidemark, verdict

SECRETS = {"AWS_SECRET_ACCESS_KEY": "made-up-secret", "AWS_SESSION_TOKEN": "made-up-token"}


class Store(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = f"<Error><Code>ExpiredToken</Code><Token-0>{self.headers['x-amz-security-token']}</Token-0></Error>".encode()
        self.send_response(400)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


store = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
threading.Thread(target=store.serve_forever, daemon=True).start()
for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    SECRETS,
    AWS_ACCESS_KEY_ID="made-up-id",
    AWS_ENDPOINT=f"http://127.0.0.1:{store.server_port}",
    AWS_ALLOW_HTTP="true",
    NO_PROXY="127.0.0.1",
)

with cluster('[sites]\nA = 1\n[backup]\nto = "s3://bucket/folder"\n') as (folder, sites):
    log, deadline = sites["A"]["nodes"][0]["log"], time.monotonic() + 30
    while "the backup fails" not in open(log).read():
        if time.monotonic() > deadline:
            not_staged("the backup did not fail")
        time.sleep(0.1)
    texts = {"the log": open(log).read(), "status": tidemark(folder, "status", "--json").stdout}
    tidemark(folder, "bundle", f"{folder}/bundle").check_returncode()
    texts["the bundle"] = str([it.read_bytes() for it in pathlib.Path(folder, "bundle").rglob("*") if it.is_file()])
    shown = [f"{name} in {place}" for place, text in texts.items() for name, secret in SECRETS.items() if secret in text]
    verdict(shown, f"shown: {shown}")
