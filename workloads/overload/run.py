"""Starts a cluster, offers one of three workloads that used to tip it over, and checks every answer."""

import argparse
import functools
import importlib
import json
import math
import os
import resource
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import driver
import psycopg2
from common import IN_DOUBT
from driver import Load, Record

DENSE = tomllib.loads((Path(__file__).resolve().parent.parent / "freight/dense.toml").read_text())
REFUSALS = {"53T01", "55T01", "55T02", "57014"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("name", choices=["alliances", "pools", "tariffs"])
    parser.add_argument("--tidemark", required=True, metavar="PATH", help="the binary to run")
    parser.add_argument("--ports", type=int, default=14, choices=range(3, 15), metavar="3..14", help="the busiest of dense")
    parser.add_argument("--rate", type=float, default=25_000, help="transactions a second")
    parser.add_argument("--terminals", type=int, help="connections; by default, as many as the rate")
    parser.add_argument("--seconds", type=int, default=10, help="time to measure")
    parser.add_argument("--warmup", type=int, default=6, help="seconds before that")
    parser.add_argument("--surge", nargs=3, type=float, default=[1, 0, 0], metavar=("FACTOR", "FROM", "SECONDS"))
    parser.add_argument("--node-cores", metavar="LIST", help="keep the nodes to these cores, as for taskset")
    parser.add_argument("--timeline", action="store_true", help="also print a line for each second")
    parser.add_argument("--seed", type=int, default=1, help="chooses the requests")
    arguments = parser.parse_args()
    if min(arguments.rate, arguments.seconds, arguments.surge[0], arguments.terminals or 1) <= 0 or arguments.warmup < 0:
        parser.error("the rate, the terminals, the times and the factor must be positive")
    return arguments


def cluster_file(ports: list[str], workload: Any) -> str:
    links = {port: [f"{to} = {ms}" for to, ms in DENSE["links"].get(port, {}).items() if to in ports] for port in ports}
    sections = {
        "sites": {port: 3 for port in ports},
        "load": {port: DENSE["load"][port] for port in ports},
        "links": {port: "{ " + ", ".join(its) + " }" for port, its in links.items() if its},
        "groups": {group: json.dumps(members) for group, members in workload.groups.items()},
    }
    for table, holders in workload.copies.items():
        sections[f"copies.{table}"] = {owner: json.dumps(its) for owner, its in holders.items()}
    return "".join(f"[{name}]\n" + "".join(f"{k} = {v}\n" for k, v in lines.items()) for name, lines in sections.items())


@contextmanager
def running_cluster(arguments: argparse.Namespace, cluster: str, schema: str) -> Iterator[dict[str, Any]]:
    """Yields each port's endpoints."""
    with tempfile.TemporaryDirectory(prefix="tidemark-overload-") as temporary:
        data, cluster_path, schema_path = (Path(temporary, name) for name in ("cluster", "cluster.toml", "schema.sql"))
        cluster_path.write_text(cluster)
        schema_path.write_text(schema)
        up = ["taskset", "-c", arguments.node_cores] if arguments.node_cores else []
        up += [arguments.tidemark, "up", str(cluster_path), "--dir", str(data), "--schema", str(schema_path)]
        try:
            started = subprocess.run([*up, "--detach", "--stop-with", str(os.getpid())], capture_output=True, text=True)
            if started.returncode != 0:
                sys.exit(f"The cluster did not start:\n{started.stdout}{started.stderr}")
            yield json.loads((data / "endpoints.json").read_text())["sites"]
        finally:
            subprocess.run([arguments.tidemark, "down", "--dir", data], capture_output=True)


def query(dsns: dict[str, str], port: str, sql: str) -> list[tuple[Any, ...]]:
    """Reads the present, and may wait long for it."""
    with closing(psycopg2.connect(dsns[port])) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute("SET statement_timeout = '120s'; SET tidemark.max_lag = 0")
        cursor.execute(sql)
        return cursor.fetchall() if cursor.description else []


def offer(arguments: argparse.Namespace, dsns: dict[str, str], workload: Any) -> list[Record]:
    factor, surge_from, surge_for = arguments.surge
    total = sum(DENSE["load"][port] for port in dsns)

    def load_of(port: str) -> Load:
        share = DENSE["load"][port] / total

        def rate(time: float) -> float:
            return share * arguments.rate * (factor if 0 <= time - arguments.warmup - surge_from < surge_for else 1)

        return Load(port, dsns[port], math.ceil(share * (arguments.terminals or arguments.rate)), rate, workload.draw)

    return driver.drive_apart([load_of(port) for port in dsns], arguments.warmup + arguments.seconds, arguments.seed)


def quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[math.ceil(part * len(ordered)) - 1]:.0f}" for part in (0.5, 0.99)) if ordered else "-"


def summary(records: list[Record], seconds: float) -> str:
    """Times are the p50 and p99 in ms, from when a transaction was due."""
    parts = []
    for kind in sorted({record.kind for record in records} - {"age"}):
        waits = [it.wait * 1000 for it in records if it.kind == kind and it.error is None]
        errors = Counter(it.error for it in records if it.kind == kind and it.error)
        failed = "".join(f" {error}:{count}" for error, count in errors.most_common())
        parts.append(f"{kind} {len(waits) / seconds:.0f}/s {quantiles(waits)}{failed}")
    parts.append("copies " + quantiles([float(it.answer) for it in records if it.kind == "age" and it.error is None]))
    if refusals := [it.wait * 1000 for it in records if it.error in REFUSALS]:
        parts.append(f"refused after {quantiles(refusals)}")
    return ", ".join(parts)


def main() -> int:
    arguments = parse_arguments()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    module, ports = importlib.import_module(arguments.name), list(DENSE["sites"])[: arguments.ports]
    workload = module.Workload(ports)
    with running_cluster(arguments, cluster_file(ports, workload), module.SCHEMA) as sites:
        dsns = {port: sites[port]["dsn"] for port in ports}
        for port in ports:
            for statement in workload.load(port):
                query(dsns, port, statement)
        records = offer(arguments, dsns, workload)
        broken = list(workload.check(records, functools.partial(query, dsns)))
    broken += [f"a transaction got {error}" for error in {it.error for it in records} - REFUSALS - IN_DOUBT - {None}]

    if arguments.timeline:
        for second in range(-arguments.warmup, arguments.seconds):
            print(f"{second:3} s:", summary([it for it in records if 0 <= it.due - arguments.warmup - second < 1], 1))
    print(f"{arguments.name}:", summary([it for it in records if it.due >= arguments.warmup], arguments.seconds))
    print("\n".join(f"broken: {it}" for it in broken[:10]) or "every answer is right")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
