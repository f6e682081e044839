"""Starts a cluster, loads a business, offers its traffic and checks its invariants."""

import argparse
import importlib
import json
import math
import os
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path

from psycopg2.extras import NamedTupleCursor

import driver
from model import Audit

HERE = Path(__file__).resolve().parent


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=sorted(p.parent.name for p in HERE.glob("*/workload.py")))
    parser.add_argument("--tidemark", required=True, metavar="PATH", help="the binary to run")
    parser.add_argument("--rate", type=float, help="transactions a second (default: the business's own)")
    parser.add_argument("--seconds", type=float, default=20, help="time to measure (default: 20)")
    parser.add_argument("--warmup", type=float, default=15, help="seconds before that (default: 15)")
    parser.add_argument("--seed", type=int, default=1, help="chooses the requests (default: 1)")
    arguments = parser.parse_args()
    if arguments.seconds <= 0 or (arguments.rate is not None and arguments.rate <= 0):
        parser.error("--rate and --seconds must be positive")
    return arguments


@contextmanager
def running_cluster(tidemark, folder):
    """Starts a business's cluster in a temporary folder, and yields each site's DSN."""
    with tempfile.TemporaryDirectory(prefix="tidemark-business-") as temporary:
        data = Path(temporary) / "cluster"
        up = [tidemark, "up", folder / "cluster.toml", "--dir", data, "--detach"]
        up += ["--schema", folder / "schema.sql", "--stop-with", str(os.getpid())]
        try:
            started = subprocess.run(up, capture_output=True, text=True)
            if started.returncode != 0:
                sys.exit(f"The cluster did not start:\n{started.stdout}{started.stderr}")
            sites = json.loads((data / "endpoints.json").read_text())["sites"]
            yield {name: site["dsn"] for name, site in sites.items()}
        finally:
            subprocess.run([tidemark, "down", "--dir", data], capture_output=True)


@contextmanager
def patient_cursor(dsn):
    """A cursor for loading and checking, which reads the present and may wait long for it."""
    with closing(driver.connect(dsn)) as connection:
        cursor = connection.cursor(cursor_factory=NamedTupleCursor)
        cursor.execute("SET statement_timeout = '120s'")
        cursor.execute("SET tidemark.max_lag = '0'")
        yield cursor


def read_everything(dsns, business):
    """Returns the rows that each site holds, as (table, owner) -> site -> rows."""
    held = {}
    for site, dsn in dsns.items():
        with patient_cursor(dsn) as cursor:
            for table in business.TABLES:
                cursor.execute(f"SELECT * FROM {table}")
                for row in cursor.fetchall():
                    held.setdefault((table, row[0]), {}).setdefault(site, []).append(row)
    return held


def check(dsns, cluster, business, requests):
    """Checks what any business expects, then this one's own invariants."""
    audit = Audit(requests, {table: [] for table in business.TABLES})
    for (table, owner), rows_at in read_everything(dsns, business).items():
        holders = list(cluster.get("groups", {}).get(owner, [owner]))
        for section in ("copies", "report_copies"):
            holders += cluster.get(section, {}).get(table, {}).get(owner, [])
        rows = rows_at.get(holders[0], [])
        audit.tables[table] += rows
        for site in holders[1:]:
            same = Counter(rows_at.get(site, [])) == Counter(rows)
            audit.require(same, "every copy equals its owner's rows", (table, owner, site))
    for request in requests:
        audit.require(not request.unexpected, "no transaction meets an unexpected error", request)
    business.check(audit)
    return audit.broken


def percentile(waits, fraction):
    if not waits:
        return "-"
    wait = sorted(waits)[math.ceil(fraction * len(waits)) - 1]
    return f"{wait * 1000:.1f}"


def report(business, measured):
    for kind in business.MIX:
        requests = [r for r in measured if r.kind == kind.name]
        waits = [r.wait for r in requests]
        errors = Counter(r.error for r in requests if r.error)
        name = kind.name + (" (main)" if kind.name == business.MAIN else "")
        print(
            f"{name:<16} count {len(requests):>6}  p50 {percentile(waits, 0.5):>7} ms"
            f"  p99 {percentile(waits, 0.99):>7} ms  refused {errors.total()}"
            f"  retries {sum(r.retries for r in requests)}"
            + "".join(f"  [{error}: {count}]" for error, count in errors.most_common()),
            flush=True,
        )


def main():
    arguments = parse_arguments()
    folder = HERE / arguments.name
    business = importlib.import_module(f"{arguments.name}.workload")
    cluster = tomllib.loads((folder / "cluster.toml").read_text())
    rate = arguments.rate or business.RATE
    seconds = arguments.warmup + arguments.seconds
    requests = driver.schedule(business.MIX, cluster["load"], rate, seconds, arguments.seed)

    with running_cluster(arguments.tidemark, folder) as dsns:
        for site, dsn in dsns.items():
            with patient_cursor(dsn) as cursor:
                business.load(cursor, site)
        print(f"{arguments.name}: {rate:g} a second for {arguments.seconds:g} s", flush=True)
        requests = driver.drive(dsns, business.MIX, requests, seconds)
        report(business, [r for r in requests if r.due >= arguments.warmup])
        broken = check(dsns, cluster, business, requests)

    for invariant, cases in broken.items():
        print(f"broken: {invariant}; {len(cases)} cases, such as {str(cases[0])[:400]}")
    print("invariants: BROKEN" if broken else "invariants: hold")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
