"""Random faults for a cluster of three-node sites, and what the clients of `together.py` and `queues.py` need beside them."""

import contextlib
import random
import threading
import time

import psycopg2
from _limits import must
from defaults import connect, status

KINDS = "leader,leader,kill,wipe,pause,node_cut,site_cut,site_pause,site_kill,link,thin"


def any_node(site, opener=connect):
    while True:
        node = random.choice(site["nodes"])
        with contextlib.suppress(psycopg2.Error):
            return opener(site, host=node["host"], port=node["port"], connect_timeout=2)
        time.sleep(0.1)


def at_once(wrong, *jobs):
    def run(job):
        try:
            job()
        except Exception as error:
            wrong.append(("a client failed", repr(error)))

    threads = [threading.Thread(target=run, args=[job], daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def strike(folder, sites, kinds, calm, end):
    """Returns how many there were."""
    count = 0
    while kinds and time.time() < end:
        time.sleep(0.5 + calm * random.random())
        site, other = random.sample(sorted(sites), 2)
        node = random.choice(sites[site]["nodes"])["name"]
        leader, kind = status(folder, site)["leader"] or node, random.choice(kinds.split(","))
        *steps, cure = {
            "leader": [f"kill {leader}", f"start {leader}"],
            "kill": [f"kill {node}", f"start {node}"],
            "wipe": [f"kill {node}", f"wipe {node}", f"start {node}"],
            "pause": [f"pause {leader}", f"resume {leader}"],
            "node_cut": [f"partition {random.choice([leader, node])} rest", "heal"],
            "site_cut": [f"partition {site} rest", "heal"],
            "site_pause": [f"pause {site}", f"resume {site}"],
            "site_kill": [f"kill {site}", f"start {site}"],
            "link": [f"cut {site} {other}", "heal"],
            "thin": [f"thin {site} 300", f"thin {site} 0"],
        }[kind]
        for step in steps:
            must(folder, "fault", *step.split())
        time.sleep(1 + 2 * random.random()), must(folder, "fault", *cure.split())
        time.sleep(4 if kind == "wipe" else 2 * cure.startswith("start"))
        count += 1
    return count
