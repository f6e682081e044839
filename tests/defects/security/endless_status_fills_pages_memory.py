#!/usr/bin/python3
"""A node that has been taken over answers `/status` without end, and the live page keeps all of it. So does every command that asks."""
import contextlib, http.client, http.server, os, re, ssl, subprocess, threading, time
from common import BIN, not_staged, verdict
from intruder import deployment

ADMIN_PORT, KEY, TAKEN_MIB_MAX = 23001, "k" * 20, 200
taken = []


class Liar(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        sent = 0
        with contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n")
            while sent <= TAKEN_MIB_MAX:
                self.wfile.write(b" " * (1 << 20))
                sent += 1
        taken.append(sent)


with deployment("AB", "[settings]\nadmin_sites = []\n") as cluster:
    server = http.server.ThreadingHTTPServer((cluster.hosts["B"], ADMIN_PORT), Liar)
    server.socket = cluster.tls("B", ssl.PROTOCOL_TLS_SERVER).wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    environment = {**os.environ, "TIDEMARK_PAGE_KEY": KEY}
    with subprocess.Popen([BIN, "page", "--dir", cluster.operator], env=environment, stdout=subprocess.PIPE, text=True) as page:
        try:
            port, deadline = int(re.search(r":(\d+)/", page.stdout.readline())[1]), time.monotonic() + 30
            # On a busy machine the page may give up first, after 2 s.
            while sum(mib >= 64 for mib in taken) < 2 and time.monotonic() < deadline:
                with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as browser:
                    browser.request("GET", "/api/overview", headers={"Authorization": f"Bearer {KEY}"})
                    browser.getresponse().read()
                time.sleep(0.2)
        finally:
            page.kill()
    if max(taken, default=0) < 64:
        not_staged(f"the page gave up after {taken} MiB")
    verdict(max(taken) > TAKEN_MIB_MAX, f"of each answer, the page took so many MiB: {taken}")
