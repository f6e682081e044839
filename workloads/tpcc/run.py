"""Runs TPC-C on a new local Tidemark cluster or PostgreSQL server, and checks its consistency conditions. See README.md."""

import argparse
import contextlib
import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
import workload

HERE = Path(__file__).resolve().parent
COPY_ROWS = 10_000
POSTGRES_SETTINGS = """
default_transaction_isolation = serializable
max_connections = 1000
shared_buffers = 4GB
max_wal_size = 4GB
deadlock_timeout = 50ms
jit = off
log_min_messages = fatal
# Predicate locks then stay on rows and index pages, which saves false conflicts.
enable_seqscan = off
enable_bitmapscan = off
max_pred_locks_per_transaction = 512
max_pred_locks_per_page = 64
"""


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if done.returncode:
        raise SystemExit(f"{command[0]}: {done.stderr}")
    return done.stdout


def query(dsn, sql, data=None):
    return [line.split("|") for line in run("psql", "-XqAt", "-vON_ERROR_STOP=1", dsn, "-c", sql, input=data).splitlines()]


@contextlib.contextmanager
def tidemark(program, folder, nodes):
    """Yields the connection strings of each site's nodes."""
    (folder / "cluster.toml").write_text((HERE / "cluster.toml").read_text().replace(" = 3\n", f" = {nodes}\n"))
    try:
        run(program, "up", folder / "cluster.toml", "--dir", folder / "data", "--schema", HERE / "schema.sql", "--detach")
        sites = json.loads((folder / "data/endpoints.json").read_text())["sites"]
        yield {
            name: [re.sub(r"@[^/]*", f"@{node['host']}:{node['port']}", site["dsn"]) for node in site["nodes"]]
            for name, site in sites.items()
        }
    finally:
        run(program, "down", "--dir", folder / "data")


@contextlib.contextmanager
def postgres(programs, folder):
    """The same for one server, which has all three sites' rows."""
    options = {"cwd": "/", "user": "postgres" if os.geteuid() == 0 else None}
    if options["user"]:
        shutil.chown(folder, "postgres")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    data, dsn = folder / "data", f"postgresql://tpcc@127.0.0.1:{port}/postgres?sslmode=disable"
    run(programs / "initdb", "-D", data, "-U", "tpcc", "--auth=trust", "--locale=C", "--encoding=UTF8", **options)
    with open(data / "postgresql.conf", "a") as settings:
        settings.write(f"{POSTGRES_SETTINGS}port = {port}\nunix_socket_directories = ''\n")
    run(programs / "pg_ctl", "start", "-D", data, "-l", data / "log", **options)
    try:
        query(dsn, (HERE / "schema.sql").read_text())
        yield {site: [dsn] for site in workload.SITES}
    finally:
        run(programs / "pg_ctl", "stop", "-D", data, "-m", "immediate", **options)


def load(site, dsn, size):
    for table, rows in workload.rows(site, size):
        lines = ("\t".join("\\N" if value is None else str(value) for value in row) + "\n" for row in rows)
        while batch := "".join(itertools.islice(lines, COPY_ROWS)):
            query(dsn, f"COPY {table} FROM STDIN", batch)


def busy_seconds():
    user, nice, system, _, _, interrupts, soft_interrupts = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupts + soft_interrupts) / os.sysconf("SC_CLK_TCK")


def drive(sites, size, style, clients, seconds, folder):
    """Runs `clients` at each site with no think time, and returns a line of results."""
    drivers, busy_before, began = [], busy_seconds(), time.monotonic()
    for site, nodes in sites.items():
        files = []
        for name, weight, text in workload.scripts(site, size, style):
            (folder / f"{site}-{name}.sql").write_text(text)
            files.append(f"--file={folder}/{site}-{name}.sql@{weight}")
        for index, dsn in zip(range(3), itertools.cycle(nodes)):
            command = ["pgbench", "-n", "-Mprepared", f"-c{(clients + index) // 3}", f"-T{seconds}", "--max-tries=1000"]
            drivers.append(subprocess.Popen([*command, *files, dsn], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    reports = [driver.communicate()[0] for driver in drivers]
    cores = (busy_seconds() - busy_before) / (time.monotonic() - began)
    for driver, report in zip(drivers, reports):
        if driver.returncode:
            raise SystemExit(report[:1000])

    def total(label):
        return sum(float(re.search(f"^{label} ([0-9.]+)", report, re.MULTILINE)[1]) for report in reports)

    rate, count = total("tps ="), total("number of transactions actually processed:")
    return (
        f"{style}, {clients} clients a site: {rate:.0f} transactions a second, "
        f"{total('total number of retries:') / count:.2f} retries each, "
        f"{total('number of failed transactions:'):.0f} given up, {cores:.1f} cores busy"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    server = parser.add_mutually_exclusive_group(required=True)
    server.add_argument("--tidemark", type=Path, help="the program")
    server.add_argument("--postgres", type=Path, help="the folder that has initdb and pg_ctl")
    parser.add_argument("--styles", nargs="+", choices=["functions", "blocks"], default=["functions", "blocks"])
    parser.add_argument("--clients", nargs="+", type=int, default=[12, 48], help="at each site, at least 3; each is run in turn")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--nodes", type=int, default=3, help="at each site")
    parser.add_argument("--warehouses", type=int, default=4, help="at each site")
    parser.add_argument("--scale", type=float, default=1, help="of the items and customers, from 0.01 to 1")
    options = parser.parse_args()
    size = workload.Size(options.warehouses, int(100_000 * options.scale), int(3000 * options.scale))
    with tempfile.TemporaryDirectory(prefix="tpcc-") as name:
        folder = Path(name)
        with tidemark(options.tidemark, folder, options.nodes) if options.tidemark else postgres(options.postgres, folder) as sites:
            first_nodes = [nodes[0] for nodes in sites.values()]
            with ProcessPoolExecutor() as pool:
                list(pool.map(load, sites, first_nodes, itertools.repeat(size)))
            if options.postgres:
                query(first_nodes[0], "VACUUM ANALYZE")
            # A site's clock follows the catalogue's owner, so this returns once the site has every item.
            for dsn in first_nodes:
                query(dsn, "SET tidemark.max_lag = 0; SELECT count(*) FROM item WHERE site = 'EAST'")
            for style, clients in itertools.product(options.styles, options.clients):
                print(drive(sites, size, style, clients, options.seconds, folder), flush=True)
            wrong = []
            for site, dsn in zip(sites, first_nodes):
                wrong += workload.check(lambda sql: query(dsn, f"SET tidemark.max_lag = 0; {sql}"), site, size)
    print("\n".join(f"does not hold at {condition}" for condition in wrong) or "the consistency conditions hold")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
