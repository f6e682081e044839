"""A node cannot start if its address in the cluster file is not its own, as in a container or behind NAT.

Class: outage
Promise: docs/containers.md: "The cluster file says where a node is called, and `--listen` where it listens."
Cause: a node listened on the address that it advertises.
Right outcome: with --listen the nodes serve, over TLS, and go on when two of them come back under their names at other addresses.

It runs in namespaces of its own, with no way out of them. Each node has its own network, and B's ports are forwarded by a gateway.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--user", "--map-root-user", "--net", "--mount", sys.executable, __file__, "inside"])

from _deployed import Deployed
from common import BIN, verdict

GATEWAY, BEHIND_GATEWAY = "10.9.0.1", 50
CLUSTER = """
[sites]
A = ["a-1.test:5432", "a-2.test:5432", "a-3.test:5432"]
B = [{ client = "gateway.test:7001", peer = "gateway.test:7002", admin = "gateway.test:7003" }]
[links]
A = { B = 20 }
[copies.berths]
"*" = ["*"]
[settings]
admin_sites = ["A"]
order = ["A", "B"]
"""


def shell(script, *before):
    subprocess.run([*before, "sh", "-ec", script], check=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"})


class Containers(Deployed):
    def __init__(self):
        super().__init__(BIN, CLUSTER)
        self.names, self.numbers, self.hosts = {"gateway.test": GATEWAY}, {}, tempfile.NamedTemporaryFile("w")
        shell(f"mount --bind {self.hosts.name} /etc/hosts; ip link set dev lo up; ip link add name outside type bridge")
        shell(f"ip address add {GATEWAY}/24 dev outside; ip link set dev outside up")

    def launch(self, name, number, *flags):
        """In a new network. As with a container, its name leads there only once it has started."""
        start = ["sh", f"{self.tmp}/prod/nodes/{name}/start", *flags]
        node = self.nodes[name] = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", 'echo; read wired; exec "$@" >&2', "sh", *start],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{self.tmp}/{name}.log", "a"),
            env={**os.environ, "TIDEMARK": BIN},
        )
        node.stdout.readline()
        shell(
            f"ip link add name to{number} type veth peer name inside netns {node.pid}; ip link set dev to{number} master outside up"
        )
        shell(f"ip address add 10.9.0.{number}/24 dev inside; ip link set dev inside up", "nsenter", "--net", "-t", str(node.pid))
        node.stdin.close()
        self.numbers[name], self.names[f"{name.lower()}.test"] = number, f"10.9.0.{number}"
        # Of one length, so that a reader never finds it cut short.
        os.pwrite(self.hosts.fileno(), "".join(f"{at} {it}\n" for it, at in self.names.items()).ljust(400, "\n").encode(), 0)

    def vanish(self, name):
        """Its connections are not closed."""
        shell(f"ip link delete dev to{self.numbers[name]}")
        self.stop(name, how=signal.SIGKILL)


def forward(outer_port, inner_port):
    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(listener):
        while True:
            with contextlib.suppress(OSError):
                outer = listener.accept()[0]
                inner = socket.create_connection((f"10.9.0.{BEHIND_GATEWAY}", inner_port))
                for ends in [(outer, inner), (inner, outer)]:
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=serve, args=[socket.create_server((GATEWAY, outer_port))], daemon=True).start()


def first_failure(cluster):
    def write(site, number, node=None):
        text = f"INSERT INTO berths VALUES ('{site}', {number}) ON CONFLICT (port, v) DO UPDATE SET v = {number} RETURNING v"
        return cluster.ask(site, text, node, limit=60) is not None

    def all_vote():
        for _ in range(300):
            if all(node.get("voter") for node in json.loads(cluster.run("status", "--json").stdout)["sites"]["A"]["nodes"]):
                return True
            time.sleep(0.2)
        return False

    cluster.launch("B-1", 49)
    if cluster.nodes["B-1"].wait(60) == 0 or "--listen" not in " ".join(cluster.log("B-1")):
        return f"without the flag, B-1 said {cluster.log('B-1')[-3:]}"
    for outer_port, inner_port in [(7001, 5432), (7002, 6432), (7003, 7432)]:
        forward(outer_port, inner_port)
    cluster.launch("B-1", BEHIND_GATEWAY, "--listen", "0.0.0.0:5432")
    for member in (1, 2, 3):
        cluster.launch(f"A-{member}", 10 + member, "--listen", "0.0.0.0")
    cluster.ask("A", "CREATE TABLE IF NOT EXISTS berths (port text, v integer, PRIMARY KEY (port, v)); SELECT 1", limit=60)
    if not (write("A", 0) and write("B", 0) and all_vote()):
        return f"no write at the start: {cluster.error}"
    for member in (1, 2):
        cluster.vanish(f"A-{member}")
        cluster.launch(f"A-{member}", 20 + member, "--listen", "0.0.0.0")
        if not (write("A", member, member - 1) and all_vote()):
            return f"no write at the new address of A-{member}: {cluster.error}"
    # Only the two that have moved are left, and B's writes need A's word.
    cluster.vanish("A-3")
    if not (write("A", 3, 0) and write("B", 1)):
        return f"no write with only the nodes that have moved: {cluster.error}"
    for site, node in [("A", 1), ("B", 0)]:
        rows = cluster.ask(site, "SET tidemark.max_lag = 0; SELECT string_agg(port || v, ' ' ORDER BY port, v) FROM berths", node)
        if "A0 A1 A2 A3 B0 B1" not in str(rows):
            return f"{site} has {rows}"
    status = cluster.run("status")
    return status.stdout if status.returncode else None


with Containers() as containers:
    failure = first_failure(containers)
verdict(failure is not None, failure or "both sites served, and A went on at two new addresses")
