#!/usr/bin/env python3
"""Checks that a PostgreSQL 15 subscriber equals its port after the freight load, and times how fast a backlog is sent.

The subscriber makes its first copy under load, loses the port's leader, and stays away for longer than `feed_keep`.

    workloads/freight/subscriber.py target/release/tidemark --rate 4000
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PROGRAMS = Path("/usr/lib/postgresql/15/bin")
PORT = "CNSHA"
TABLES = ["berth_plans", "sailings", "slots", "bookings", "pools", "leases"]
FEED_KEEP_SECONDS = 3


def run(*words: object) -> str:
    return subprocess.run([str(word) for word in words], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def sql(dsn: str, statement: str) -> str:
    return run(PROGRAMS / "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", dsn, "-c", statement)


def wait_until(what: str, is_done: Callable[[], bool]) -> None:
    began = time.monotonic()
    while not is_done():
        if time.monotonic() - began > 300:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.2)
    print(f"{what}: after {time.monotonic() - began:.1f} s", flush=True)


def contents(dsn: str) -> list[str]:
    """For each table, how many rows it has, and their digest."""
    tables = [sorted(sql(dsn, f"COPY {table} TO STDOUT").splitlines()) for table in TABLES]
    return [f"{len(rows)} {hashlib.sha256(repr(rows).encode()).hexdigest()[:12]}" for rows in tables]


def time_backlog(dsn: str, output: Path) -> None:
    end = sql(dsn, "SELECT pg_current_wal_lsn()")
    options = ["-o", "proto_version=1", "-o", "publication_names=freight", "-F", "0", "--no-loop"]
    began = time.monotonic()
    run(PROGRAMS / "pg_recvlogical", "-d", dsn, "-S", "backlog", "--start", "-E", end, "-f", output, *options)
    seconds = time.monotonic() - began
    oids = sql(dsn, "SELECT prrelid FROM pg_publication_rel").split()
    tables = b"|".join(re.escape(struct.pack(">I", int(oid))) for oid in oids)
    changes = len(re.findall(b"\n[IUD](?:" + tables + b")[NK]", output.read_bytes()))
    print(f"pg_recvlogical took {changes} changes in {seconds:.2f} s: {changes / seconds:.0f} a second")


def check(arguments: argparse.Namespace, folder: Path, subscriber: str) -> None:
    def tidemark(*words: object) -> str:
        return run(arguments.program, *words)

    def site() -> dict[str, Any]:
        shown = subprocess.run([arguments.program, "status", "--json"], stdout=subprocess.PIPE, check=False).stdout
        return dict(json.loads(shown)["sites"][PORT])

    def lag() -> float:
        slots = [slot for node in site()["nodes"] for slot in node.get("feeds", {}).get("slots", [])]
        return float(min(slot["lag_ms"] for slot in slots if slot["name"] == "warehouse")) / 1000

    endpoints = folder / "data/endpoints.json"
    dsn = json.loads(endpoints.read_text())["sites"][PORT]["dsn"]
    bench = ["bench", "--endpoints", endpoints, "--records", arguments.records, "--warmup", 0]
    bench += ["--terminals", arguments.terminals]
    tidemark(*bench, "--seconds", 0)
    sql(dsn, f"CREATE PUBLICATION freight FOR TABLE {', '.join(TABLES)}")
    sql(subscriber, (HERE / "schema.sql").read_text().split("CREATE FUNCTION")[0])
    run(PROGRAMS / "pg_recvlogical", "-d", dsn, "-S", "backlog", "--create-slot", "-P", "pgoutput")
    bench += ["--no-load", "--rate", arguments.rate, "--seconds", arguments.seconds]

    def subscribe() -> None:
        sql(subscriber, f"CREATE SUBSCRIPTION warehouse CONNECTION '{dsn}' PUBLICATION freight")
        unready = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
        wait_until("the first copy is made", lambda: sql(subscriber, unready) == "0")

    def cause_faults() -> None:
        for victim in [site()["leader"], f"{PORT}-1"]:
            tidemark("fault", "kill", victim)
            time.sleep(3)
            wait_until(f"it keeps up without {victim}", lambda: lag() < 2)
            tidemark("fault", "start", victim)
            wait_until("all nodes serve", lambda: all(node.get("voter") for node in site()["nodes"]))
        sql(subscriber, "ALTER SUBSCRIPTION warehouse DISABLE")
        wait_until("it has been away for long", lambda: lag() > 5 * FEED_KEEP_SECONDS)
        sql(subscriber, "ALTER SUBSCRIPTION warehouse ENABLE")
        wait_until("it keeps up again", lambda: lag() < 2)

    if arguments.steady:
        subscribe()
    with subprocess.Popen([arguments.program, *map(str, bench)]) as load:
        time.sleep(5)
        if not arguments.steady:
            subscribe()
            cause_faults()
        if load.poll() is not None:
            raise SystemExit("the load ended too soon: give more --seconds")
        # An LSN's high bits are its time, in microseconds.
        lags = []
        while load.poll() is None:
            applied = int(sql(subscriber, "SELECT remote_lsn - '0/0' FROM pg_replication_origin_status"))
            lags.append(time.time() - (applied >> 11) / 1e6)
            time.sleep(0.3)
        print(
            f"subscriber's lag: median {sorted(lags)[len(lags) // 2]:.2f} s; each second:",
            *(f"{it:.1f}" for it in lags[::3][:20]),
        )
    source = f"{dsn}{'&' if '?' in dsn else '?'}options=-ctidemark.scope%3Dheld"
    wait_until("the subscriber equals its source", lambda: contents(source) == contents(subscriber))
    print(dict(zip(TABLES, contents(subscriber), strict=True)))
    if "duplicate key" in (folder / "postgres/log").read_text():
        raise SystemExit("the subscriber was sent a row twice")
    time_backlog(dsn, folder / "backlog")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("--cluster", type=Path, default=HERE / "dense.toml", help="it must have a port CNSHA")
    parser.add_argument("--rate", default=4000)
    parser.add_argument("--records", default=200_000)
    parser.add_argument("--seconds", default=90)
    parser.add_argument("--terminals", default=300)
    parser.add_argument("--steady", action="store_true", help="copy first, and cause no faults")
    arguments = parser.parse_args()
    folder = Path(tempfile.mkdtemp())
    folder.chmod(0o755)
    os.environ["TIDEMARK_DIR"] = str(folder / "data")
    text = arguments.cluster.read_text()
    text += "" if "[settings]" in text else "\n[settings]"
    (folder / "cluster.toml").write_text(text.replace("[settings]", f'[settings]\nfeed_keep = "{FEED_KEEP_SECONDS}s"\n'))
    data = folder / "postgres"
    data.mkdir()
    # PostgreSQL refuses to run as root.
    owner = ["/usr/sbin/runuser", "-u", "postgres", "--"] if os.getuid() == 0 else []
    if owner:
        shutil.chown(data, "postgres")
    os.chdir(folder)
    run(*owner, PROGRAMS / "initdb", "-D", data, "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C")
    options = f"-k {data} -c listen_addresses= -c wal_retrieve_retry_interval=500"
    run(*owner, PROGRAMS / "pg_ctl", "-D", data, "-l", data / "log", "-o", options, "start")
    try:
        run(arguments.program, "up", "cluster.toml", "--detach", "--stop-with", os.getpid())
        check(arguments, folder, f"host={data} user=postgres")
    finally:
        print(*(line for line in (data / "log").read_text().splitlines()[-200:] if "ERROR" in line), sep="\n")
        subprocess.run([arguments.program, "down"], check=False)
        run(*owner, PROGRAMS / "pg_ctl", "-D", data, "-m", "immediate", "stop")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
