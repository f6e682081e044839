#!/usr/bin/env python3
"""Reads every node's /metrics twice, and prints what a transaction cost in between. Run it beside `tidemark bench`."""

import argparse
import json
import re
import ssl
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

SAMPLE = re.compile(r"^(\w+)\{(.*)\} (\S+)$", re.MULTILINE)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operator", type=Path, help="the operator's folder from `tidemark deploy`")
    parser.add_argument("seconds", type=float)
    parser.add_argument("--sites", type=lambda text: text.split(","), help="only these")
    arguments = parser.parse_args()
    sites = json.loads((arguments.operator / "endpoints.json").read_text())["sites"]
    nodes = [(site, node["admin"]) for site in arguments.sites or sites for node in sites[site]["nodes"]]
    trust = ssl.create_default_context(cafile=arguments.operator / "tls" / "authority.pem")

    def read_all():
        with ThreadPoolExecutor(len(nodes)) as pool:
            return sum(pool.map(lambda node: read(*node, trust), nodes), Counter())

    before = read_all()
    time.sleep(arguments.seconds)
    after = read_all()
    spent = {name: after[name] - before[name] for name in ["transactions", "cpu_us", "wan_bytes", "lan_bytes"]}
    transactions = spent.pop("transactions")
    costs = {name: round(amount / max(transactions, 1), 1) for name, amount in spent.items()}
    print(json.dumps({"transactions": transactions, **costs, "mib_a_node": round(after["mib"] / len(nodes))}))


def read(site, address, trust):
    totals = Counter()
    with urlopen(f"https://{address}/metrics", context=trust, timeout=10) as answer:
        for name, labels, value in SAMPLE.findall(answer.read().decode()):
            if name == "tidemark_transactions_total" and 'outcome="committed"' in labels:
                totals["transactions"] += float(value)
            elif name == "process_cpu_seconds_total":
                totals["cpu_us"] += float(value) * 1e6
            elif name == "tidemark_sent_bytes_total":
                totals["lan_bytes" if f'peer_site="{site}"' in labels else "wan_bytes"] += float(value)
            elif name == "process_resident_memory_bytes":
                totals["mib"] += float(value) / 2**20
    return totals


if __name__ == "__main__":
    main()
