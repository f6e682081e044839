"""A stand-in for S3, on loopback."""

import http.server
import os
import re
import threading
import urllib.parse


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

    def do_POST(self):
        keys = re.findall("<Key>(.*?)</Key>", self.rfile.read(int(self.headers["Content-Length"])).decode())
        for key in keys:
            self.objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.answer(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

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
