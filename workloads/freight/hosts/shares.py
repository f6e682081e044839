#!/usr/bin/env python3
"""Joins what `host.py collect` packed on every machine with `bench --json`, and says where each phase's time went."""

import argparse
import json
import lzma
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

Totals = dict[str, float]


class Machine:
    def __init__(self, parts: list[Any]) -> None:
        self.host, self.sites, self.cores, self.processor = (parts[0][it] for it in ["host", "sites", "cores", "processor"])
        self.records = sorted((record for part in parts for record in part["records"]), key=lambda it: it["time"])
        self.stacks = {int(second): stacks for part in parts for second, stacks in part["stacks"].items()}

    def rates(self, began: float, ended: float) -> Totals:
        """How much each counter grew in a second. Times become cores."""
        samples = [it for it in self.records if "counters" in it and began - 0.5 <= it["time"] <= ended + 0.5]
        if len(samples) < 2:
            return defaultdict(float)
        seconds, grown = samples[-1]["time"] - samples[0]["time"], growth([it["counters"] for it in samples])
        rates = defaultdict(float, {name: value / seconds / 1000 for name, value in grown.items()})
        rates["busy"] = rates["cpu user"] + rates["cpu kernel"]
        rates["queued"] = sum(value for name, value in rates.items() if name.startswith("queue "))
        rates["busiest core"] = max((value for name, value in rates.items() if name.startswith("core ")), default=0)
        rates["now node_mib"] = samples[-1]["counters"].get("now node_mib", 0)
        return rates

    def events(self, began: float, ended: float) -> Totals:
        samples = [it["metrics"] for it in self.records if "metrics" in it and began - 5 <= it["time"] <= ended + 5]
        nodes = {node for sample in samples for node in sample}
        return total(growth([sample[node] for sample in samples if sample.get(node)]) for node in nodes)

    def describe(self, began: float, ended: float) -> str:
        it = self.rates(began, ended)
        return (
            f"{self.host} {','.join(self.sites)}: of {self.cores} cores {it['busy']:.2f} busy, {it['cpu stolen']:.2f} stolen, "
            f"{it['queued']:.2f} queued; core threads {it['run core']:.2f}, the busiest {it['busiest core']:.2f}; disk {it['disk busy_ms']:.0%} busy, "
            f"{it['disk written_sectors'] * 0.512 * (ended - began):.0f} MB; {self.processor[-28:]}"
        )


def growth(samples: list[Totals]) -> Totals:
    """A counter that falls, as when a process ends, is taken to have stood still."""
    steps = zip(samples, samples[1:], strict=False)
    return total({name: max(0, value - before.get(name, 0)) for name, value in after.items()} for before, after in steps)


def total(parts: Iterable[Mapping[str, float]]) -> Totals:
    sums: Totals = defaultdict(float)
    for part in parts:
        for name, value in part.items():
            sums[name] += value
    return sums


def largest(values: Mapping[str, float], prefix: str = "", form: str = ".1f", scale: float = 1) -> str:
    found = sorted(((value, name) for name, value in values.items() if name.startswith(prefix) and value), reverse=True)
    return ", ".join(f"{name.removeprefix(prefix)} {value * scale:{form}}" for value, name in found[:9])


def show_shares(machines: Mapping[str, Machine], began: float, ended: float) -> None:
    each = {host: it.rates(began, ended) for host, it in machines.items()}
    rates, cores = total(each.values()), sum(it.cores for it in machines.values())
    stacks = total(it for machine in machines.values() for second, it in machine.stacks.items() if began <= second < ended)
    stacks = {name: count for name, count in stacks.items() if not name.startswith("idle")}
    per_sample = rates["busy"] / max(1, sum(stacks.values()))
    shares = total({name.split()[0]: count * per_sample} for name, count in stacks.items()) or {"busy": rates["busy"]}
    shares.update({state: rates[f"cpu {state}"] for state in ["iowait", "stolen", "idle"]})
    print(f"  of {cores} cores: {largest(shares, form='.1%', scale=1 / cores)}; {rates['busy']:.1f} cores busy")
    print(f"  by work and thread: {largest(stacks, scale=per_sample)}")
    print(f"  nodes' threads ran: {largest(rates, 'run ')}; and queued: {largest(rates, 'queue ')}")
    print(f"  other programs: {largest(rates, 'program ')}; largest node {max(it['now node_mib'] for it in each.values())} MiB")
    write_ms, flush_ms = (
        rates[f"disk {it}_ms"] / max(1e-9, rates[f"disk {count}"]) for it, count in [("write", "writes"), ("flush", "flushes")]
    )
    print(
        f"  disks: {rates['disk busy_ms'] / len(each):.0%} busy, {rates['disk written_sectors'] * 0.512:.0f} MB/s written, ",
        end="",
    )
    print(f"{rates['disk read_sectors'] * 0.512:.0f} read; a write {write_ms:.2f} ms, a flush {flush_ms:.2f}")
    print(f"  thousands a second: {largest(rates, 'net ', '.0f')}")
    events = total(it.events(began, ended) for it in machines.values())
    print(f"  terms at nodes {events['term']:.0f}; stalls: {largest(events, 'stalls_total ', '.0f')}; ", end="")
    print(
        f"blamed: {largest(events, 'refusals_blamed_total ', '.0f')}; windows: {largest(events, 'block_windows_total ', '.0f')}"
    )
    for host in sorted(each, key=lambda host: -each[host]["busy"])[:2]:
        print(f"  busiest: {machines[host].describe(began, ended)}")


def show_phase(machines: Mapping[str, Machine], name: str, began: float, seconds: Totals) -> None:
    hosts = sorted(seconds, key=lambda host: seconds[host])
    marks = [hosts[math.ceil(len(hosts) * part) - 1] for part in [0.5, 0.9, 1]]
    print(f"\n{name}: half {seconds[marks[0]]:.1f} s, 90% {seconds[marks[1]]:.1f}, all {seconds[marks[2]]:.1f}")
    show_shares(machines, began, began + seconds[marks[1]])
    for title, host in [("median", marks[0]), *(("last", host) for host in hosts[:-5:-1])]:
        print(f"  {title}, at {seconds[host]:.1f} s: {machines[host].describe(began, began + seconds[host])}")


def show_run(machines: Mapping[str, Machine], run: Any, seconds: float) -> None:
    began, ended = run["opened"], run["opened"] + seconds
    print(f"\nthe window at {run['rate']:.0f}: {run['overall']['goodput']:.0f} done a second")
    show_shares(machines, began, ended)
    ports = sorted((it["bookings"]["p99"] or math.inf, site) for site, it in run["ports"].items() if it["bookings"]["scheduled"])
    print(
        "  ports' booking p99: half {}, 90% {}, all {}".format(
            *(ports[math.ceil(len(ports) * it) - 1][0] for it in [0.5, 0.9, 1])
        )
    )
    for p99, site in [ports[len(ports) // 2], *ports[:-6:-1]]:
        print(*(f"  p99 {p99}: {it.describe(began, ended)}" for it in machines.values() if site in it.sites), sep="\n")
    waits: dict[str, Counter[str]] = defaultdict(Counter)
    for record in (record for it in machines.values() for record in it.records):
        for time, query, kind, event, count in record.get("waits", []):
            waits[query][f"{kind} {event}" if kind else "computing"] += int(count) * (began <= float(time) <= ended)
    for query, counts in sorted(waits.items(), key=lambda it: -it[1].total())[:8]:
        if counts.total():
            print(f"  {query}, {counts.total()} samples: {largest(counts, form='.1%', scale=1 / counts.total())}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="the files from `host.py collect`")
    parser.add_argument("--bench", type=Path, help="without it, the start and the schema are shown")
    arguments = parser.parse_args()
    parts = defaultdict(list)
    for part in (json.loads(lzma.decompress(file.read_bytes())) for file in arguments.records):
        parts[part["host"]].append(part)
    machines = {host: Machine(it) for host, it in parts.items()}
    if not arguments.bench:
        phases: dict[tuple[float, str], Totals] = defaultdict(dict)
        for host, record in ((host, record) for host, it in machines.items() for record in it.records if "phase" in record):
            phases[record["began"], record["phase"]][host] = record["time"] - record["began"]
        for (began, name), seconds in sorted(phases.items()):
            show_phase(machines, name, began, seconds)
        return
    results = json.loads(arguments.bench.read_text())
    for phase in (it for it in results["phases"] if not it["name"].startswith("run")):
        show_phase(machines, phase["name"], phase["began"], phase["seconds"])
    for run in results["runs"]:
        show_run(machines, run, results["options"]["seconds"])


if __name__ == "__main__":
    main()
