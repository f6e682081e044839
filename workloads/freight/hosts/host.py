#!/usr/bin/env python3
"""One machine's part in a trial: starts and stops its nodes, and records how it spends its time. See README.md."""

import argparse
import json
import lzma
import os
import re
import resource
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import machine

SAMPLE = re.compile(r"^tidemark_(\w+)\{(.*)\} (\S+)$", re.M)
LABEL = re.compile(r'(\w+)="([^"]*)"')
KEPT_METRICS = re.compile(r"leader$|term|late_lane|lane_lead|clock_lag|stalls|refusals|sent_bytes|block_windows|leader_commits")
METRICS_EVERY = 5
WAITS = """SELECT extract(epoch FROM now()), left(query, 12), wait_event_type, wait_event, count(*) FROM pg_stat_activity
    WHERE state = 'active' AND pid <> pg_backend_pid() GROUP BY 2, 3, 4 \\watch 0.47"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine, as the cluster file names it")
    parser.add_argument("--deployed", type=Path, required=True, help="what `deploy` wrote: operator, and this machine's nodes")
    parser.add_argument("--work", type=Path, required=True, help="a folder for logs and records")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("watch", help="record the machine each second, until it is stopped")
    start = commands.add_parser("start", help="start the nodes that do not run, and wait until they are ready")
    start.add_argument("--data", type=Path, required=True)
    schema = commands.add_parser("schema", help="create the schema from the first site, and wait until it shows here")
    schema.add_argument("file", type=Path)
    for command in [start, schema]:
        command.add_argument("--at", type=float, default=time.time(), help="when all machines begin, in seconds since 1970")
        command.add_argument("--patience", type=float, default=180, metavar="SECONDS")
    commands.add_parser("waits", help="sample what statements wait for").add_argument("seconds", type=float)
    commands.add_parser("kill-leader", help="kill a site's leader, if it is here").add_argument("site")
    commands.add_parser("stop", help="kill the nodes, and stop watching")
    commands.add_parser("collect", help="pack the records since the last time, for shares.py").add_argument("file", type=Path)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    getattr(Host(arguments), arguments.command.replace("-", "_"))()


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.work, self.deployed = arguments, arguments.work.resolve(), arguments.deployed.resolve()
        self.operator = self.deployed / "operator"
        self.sites: dict[str, Any] = json.loads((self.operator / "endpoints.json").read_text())["sites"]
        nodes = ({**node, "site": site} for site, it in self.sites.items() for node in it["nodes"])
        self.nodes = {node["name"]: node for node in nodes if node["host"] == arguments.host}
        self.own_sites = sorted({node["site"] for node in self.nodes.values()})
        self.trust = ssl.create_default_context(cafile=self.operator / "tls" / "authority.pem")
        self.work.mkdir(parents=True, exist_ok=True)

    def record(self, **fields: Any) -> None:
        with open(self.work / "records", "a") as records:
            records.write(json.dumps({"time": round(time.time(), 3), **fields}, separators=(",", ":")) + "\n")

    def pid(self, name: str) -> int | None:
        """None unless the process is still the one that was started under this name."""
        pid, _, began = machine.read(self.work / f"{name}.pid").partition(" ")
        return int(pid) if pid and machine.start_time(int(pid)) == began else None

    def note_pid(self, name: str, pid: int) -> None:
        (self.work / f"{name}.pid").write_text(f"{pid} {machine.start_time(pid)}")

    def ask(self, name: str, path: str) -> str | None:
        try:
            with urlopen(f"https://{self.nodes[name]['admin']}/{path}", context=self.trust, timeout=3) as answer:
                return str(answer.read().decode())
        except OSError:
            return None

    def psql(self, site: str, *flags: str, script: str = "", seconds: float | None = None) -> subprocess.CompletedProcess[str]:
        start, password, rest = re.split(r":([^:@/]*)@", self.sites[site]["dsn"], maxsplit=1)
        command = ["timeout", str(seconds or 0), "psql", f"{start}@{rest}", "-XqAt", "-v", "ON_ERROR_STOP=1", *flags]
        environment = {**os.environ, "PGPASSWORD": password}
        return subprocess.run(command, cwd=self.operator, env=environment, input=script, capture_output=True, text=True)

    def start(self) -> None:
        time.sleep(max(0, self.arguments.at - time.time()))
        self.arguments.data.mkdir(parents=True, exist_ok=True)
        for name in (name for name in self.nodes if not self.pid(name)):
            data = self.arguments.data / name
            command = [self.deployed / "nodes" / name / "start", "--data-dir", data, "--inject-faults", f"{data}.json"]
            with open(self.work / f"{name}.log", "a") as log:
                self.note_pid(name, subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log).pid)
        waiting = list(self.nodes)
        while waiting := [name for name in waiting if self.ask(name, "ready") is None]:
            self.pause(f"{waiting[0]} is not ready: {machine.read(self.work / f'{waiting[0]}.log')[-200:]}")
        self.finish("start")

    def schema(self) -> None:
        time.sleep(max(0, self.arguments.at - time.time()))
        first = re.findall(r'admin_sites = \[\s*"(.*?)"', (self.operator / "resolved-cluster.toml").read_text())[0]
        while (
            f"{first}-1" in self.nodes
            and (done := self.psql(first, "-1", "-f", "-", script=self.arguments.file.read_text())).returncode
        ):
            print(f"refused after {time.time() - self.arguments.at:.1f} s: {done.stderr.strip()}")
            self.pause("the schema cannot be created")
        for site in self.own_sites:
            while self.psql(site, "-c", "SELECT count(*) FROM leases WHERE port = ''").returncode:
                self.pause(f"{site} has no schema")
        self.finish("schema")

    def pause(self, complaint: str) -> None:
        if time.time() > self.arguments.at + self.arguments.patience:
            sys.exit(complaint)
        time.sleep(0.2)

    def finish(self, phase: str) -> None:
        self.record(phase=phase, began=self.arguments.at)
        print(f"{phase}: {time.time() - self.arguments.at:.1f} s")

    def waits(self) -> None:
        for site in (site for site in self.own_sites if f"{site}-1" in self.nodes):
            lines = self.psql(site, script=WAITS, seconds=self.arguments.seconds).stdout.splitlines()
            self.record(waits=[line.split("|") for line in lines if line.count("|") == 4])

    def kill_leader(self) -> None:
        for name in (name for name, node in self.nodes.items() if node["site"] == self.arguments.site):
            if (pid := self.pid(name)) and self.metrics(name).get("leader"):
                os.kill(pid, signal.SIGKILL)
                return print(f"killed {name} at {time.time():.2f}")

    def stop(self) -> None:
        for pid in filter(None, map(self.pid, [*self.nodes, "watch", "perf"])):
            os.kill(pid, signal.SIGKILL)

    def watch(self) -> None:
        self.note_pid("watch", os.getpid())
        self.profile()
        threading.Thread(target=self.watch_metrics, daemon=True).start()
        while True:
            self.record(counters=machine.counters({pid for name in self.nodes if (pid := self.pid(name))}))
            time.sleep(1 - time.time() % 1)

    def profile(self) -> None:
        with suppress(FileNotFoundError):
            self.note_pid("perf", machine.start_profile(self.work / "perf.data"))

    def watch_metrics(self) -> None:
        while True:
            self.record(metrics={name: self.metrics(name) for name in self.nodes})
            time.sleep(METRICS_EVERY - time.time() % METRICS_EVERY)

    def metrics(self, name: str) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        for metric, text, value in SAMPLE.findall(self.ask(name, "metrics") or ""):
            if KEPT_METRICS.match(metric) and float(value):
                labels = dict(LABEL.findall(text))
                reach = "peer_site" in labels and ("inside" if labels["peer_site"] == labels["site"] else "between")
                detail = reach or next(
                    (labels[it] for it in ["blamed", "cause", "sqlstate", "outcome", "path"] if it in labels), ""
                )
                totals[f"{metric} {detail}".strip()] += float(value)
        return totals

    def collect(self) -> None:
        stacks: dict[int, Counter[str]] = {}
        if pid := self.pid("perf"):
            os.kill(pid, signal.SIGINT)
            while self.pid("perf"):
                time.sleep(0.1)
            stacks = machine.read_profile(self.work / "perf.data")
            self.profile()
        taken = (self.work / "records").rename(self.work / "taken")
        records = [json.loads(line) for line in taken.read_text().splitlines()]
        warnings = [
            line[:300]
            for name in self.nodes
            for line in machine.read(self.work / f"{name}.log").splitlines()
            if " INFO " not in line
        ]
        about = {"host": self.arguments.host, "sites": self.own_sites, "cores": os.cpu_count(), "processor": machine.processor()}
        with lzma.open(self.arguments.file, "wt") as out:
            json.dump({**about, "records": records, "stacks": stacks, "warnings": warnings[-300:]}, out)


if __name__ == "__main__":
    main()
