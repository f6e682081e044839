"""`backup --without` can never end if one site takes ten minutes longer to read than another: it reads everything six times, and
saves nothing.

Class: promise
Promise: docs/backups.md: "Only the disk bounds its size", and it starts again only "If one of those nodes fails". It is also
the only way   out that docs/lost-port.md gives when half the ports are lost.
Cause: `copy_all` in crates/tidemark/src/commands/backup/take.rs. A site that has been read keeps its block open and idle until
the last site is done,
  and with `--without` it is then asked for `STATE_QUERY` again. Its node has ended that block after 10 minutes
(`Limits::stall_max`), since
  `reader::prepare` does not raise `idle_in_transaction_session_timeout`. A page has at most 4,096 rows and takes a round trip,
so a port 150 ms from
  the operator gives under 27,000 rows a second: it is enough that it has 16 million rows more than a near one.
Right outcome: the backup is saved.
The script scales the 10 minutes down to 3 s: a proxy before the small site adds that setting to each login. With the default
it has been seen on the freight workload of 40 million records, with one port behind a line of 150 ms. The controls are a whole
backup under the same setting, and `--without` with the default.
"""

import contextlib
import json
import socket
import struct
import threading
import time

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

STEP, ROWS = 200_000, 6_000_000
TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n"


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def proxy_with_setting(node, setting):
    """Returns its port. It changes nothing but the startup message."""
    server = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            client, _ = server.accept()
            (length,) = struct.unpack("!I", client.recv(4, socket.MSG_WAITALL))
            startup = client.recv(length - 4, socket.MSG_WAITALL)[:-1] + f"options\0-c {setting}\0\0".encode()
            target = socket.create_connection((node["host"], node["port"]))
            target.sendall(struct.pack("!I", len(startup) + 4) + startup)
            for ends in [(client, target), (target, client)]:
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return server.getsockname()[1]


def back_up(folder, name, idle_max, *options):
    path = f"{folder}/endpoints.json"
    text = open(path).read()
    endpoints = json.loads(text)
    if idle_max:
        b = endpoints["sites"]["B"]
        port = proxy_with_setting(b["nodes"][0], f"idle_in_transaction_session_timeout={idle_max}")
        b["dsn"] = b["dsn"].replace(f":{b['nodes'][0]['port']}/", f":{port}/")
    with open(path, "w") as file:
        json.dump(endpoints, file)
    began, done = time.monotonic(), tidemark(folder, "backup", f"{folder}/../{name}", *options)
    with open(path, "w") as file:
        file.write(text)
    return done.returncode, time.monotonic() - began, done.stdout + done.stderr


with cluster(TOML, "--memory", "1280") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE slots (port text, id integer, sold boolean, PRIMARY KEY (port, id))")
    sql(connect(sites["B"]), "INSERT INTO slots VALUES ('B', 1, true)")
    rows, seconds = 0, 0
    # A must take well over B's 3 s to read, on any machine.
    while seconds < 5:
        for first in range(rows, rows := rows + ROWS, STEP):
            sql(a, f"INSERT INTO slots SELECT 'A', g, false FROM generate_series({first}, {first + STEP - 1}) g")
        code, seconds, said = back_up(folder, f"whole-{rows}", "3s")
        if code or rows > 10 * ROWS:
            not_staged(f"the whole backup took {seconds:.0f} s: {said}")
    tidemark(folder, "fault", "kill", "C").check_returncode()
    code, seconds, said = back_up(folder, "patient", None, "--without", "C")
    if code:
        not_staged(f"with the default limit it fails too: {said}")
    code, took, said = back_up(folder, "rescue", "3s", "--without", "C")
    verdict(
        code != 0,
        f"it started again {said.count('Starting again')} times, and ended after {took:.0f} s with: {said.splitlines()[-1]}. "
        f"The controls were saved, in {seconds:.0f} s",
    )
