"""A cluster from `tidemark deploy` on loopback. Each node runs from its own copy of its folder, as on its own machine."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time

import psycopg2
from defaults import connect, sql

BLOCK_SIZE = 100


def own_ports():
    """Ports above those that `up` and the kernel give out. A script keeps a block's first bound, so that no other takes the rest."""
    with contextlib.ExitStack() as locks:
        for block in range(61000, 65000, BLOCK_SIZE):
            with contextlib.suppress(OSError):
                locks.enter_context(socket.socket()).bind(("127.0.0.1", block))
                for port in range(block + 1, block + BLOCK_SIZE):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port))
                    yield port


PORTS, TAKING = own_ports(), threading.Lock()


def addresses(count):
    """That many nodes' addresses, as the cluster file has them."""
    with TAKING:
        return [
            "{ " + ", ".join(f'{kind} = "127.0.0.1:{next(PORTS)}"' for kind in ("client", "peer", "admin")) + " }"
            for _ in range(count)
        ]


class Deployed:
    def __init__(self, program, toml, *node_flags):
        self.program, self.flags, self.nodes, self.tmp = program, node_flags, {}, tempfile.mkdtemp()
        self.operator, self.sites = f"{self.tmp}/prod/operator", {}
        self.deploy(toml)

    def deploy(self, toml):
        flags = ["--out", f"{self.tmp}/prod", "--memory", "256", "--data-dir", f"{self.tmp}/data"]
        subprocess.run([self.program, "deploy", self.file(toml), *flags], check=True, capture_output=True)

    def file(self, toml):
        with open(f"{self.tmp}/cluster.toml", "w") as file:
            file.write(toml)
        return file.name

    def install(self, *names):
        for name in names:
            shutil.copytree(f"{self.tmp}/prod/nodes/{name}", f"{self.tmp}/etc/{name}", dirs_exist_ok=True)
        self.start(*names)

    def start(self, *names):
        for name in names:
            log, environment = open(f"{self.tmp}/{name}.log", "a"), {**os.environ, "TIDEMARK": self.program}
            self.nodes[name] = subprocess.Popen(
                ["sh", f"{self.tmp}/etc/{name}/start", *self.flags], stdout=log, stderr=log, env=environment
            )

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.nodes[name].send_signal(how)
        for name in names:
            self.nodes[name].wait(30)

    def log(self, name):
        return open(f"{self.tmp}/{name}.log").read().strip().splitlines()

    def run(self, *words):
        return subprocess.run(
            [self.program, *words, "--dir", self.operator], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def ask(self, site, text, node=None, limit=20):
        """The answer of the site, or of its node with that index, once there is one. None after `limit` seconds."""
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline:
            self.sites.update(json.load(open(f"{self.operator}/endpoints.json"))["sites"])
            found = self.sites[site]
            options = psycopg2.extensions.parse_dsn(found["dsn"])
            options = {key: f"{self.operator}/{options[key]}" for key in ("sslrootcert", "sslcert", "sslkey") if key in options}
            if node is not None:
                options.update(host=found["nodes"][node]["host"], port=found["nodes"][node]["port"])
            try:
                with contextlib.closing(connect(found, connect_timeout=2, **options)) as connection:
                    return sql(connection, text)
            except psycopg2.Error as error:
                self.error = str(error).strip()
            time.sleep(0.2)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self.nodes, how=signal.SIGKILL)
        shutil.rmtree(self.tmp)
