"""Shows on real nodes that overload refuses only the excess, only where it is, and only while it lasts.

The hub is kept to one core. Its best is measured first, with a few terminals that wait for their answers. It is then offered 60% of that,
150%, and 40%. Beside the bookings it has light notes. Another port has bookings of its own, and sends notes to the hub.
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import resource
import signal
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

import driver
from driver import Call, Load, Record
from run import running_cluster, summary

CLUSTER = 'sites = { HUB = 3, SPOKE = 1 }\nlinks = { HUB = { SPOKE = 20 } }\naccepts_writes = { HUB = ["SPOKE"] }\n'
SCHEMA = """
CREATE TABLE bookings (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id));
CREATE FUNCTION book(here text) RETURNS integer AS $$
DECLARE
    price integer := 0;
BEGIN
    FOR step IN 1..6000 LOOP price := price + 1; END LOOP;
    INSERT INTO bookings (port) VALUES (here);
    RETURN price;
END $$ LANGUAGE plpgsql;
"""
NOTE = "INSERT INTO bookings (port) VALUES ('HUB') RETURNING 1"
SURGE_FROM, SURGE_UNTIL, END = 6, 14, 19
STALL = 0.03


def load(name: str, site: Any, sql: str, terminals: int, rate: Callable[[float], float]) -> Load:
    return Load(name, site["dsn"], terminals, rate, lambda *_: Call(name, None, sql))


def ended(records: list[Record], start: float, end: float) -> list[Record]:
    return [it for it in records if start <= it.due + it.wait < end]


def goodput(records: list[Record], start: float, end: float) -> float:
    return sum(it.kind == "book" and it.error is None for it in ended(records, start, end)) / (end - start)


def measure_best(hub: Any) -> float:
    """The terminals always have more to send, and are too few to be refused."""
    records = driver.drive_apart([load("book", hub, "SELECT book('HUB')", 48, lambda _: 4000)], 1, 1)
    return goodput(records, 0.5, max(it.due + it.wait for it in records if it.error is None))


def stall(pid: int) -> None:
    """Stops the node for half of the time."""
    while True:
        before = random.uniform(0, STALL)
        time.sleep(before)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STALL)
        os.kill(pid, signal.SIGCONT)
        time.sleep(STALL - before)


@contextlib.contextmanager
def stalling(pids: list[int]) -> Iterator[None]:
    processes = [multiprocessing.get_context("fork").Process(target=stall, args=(pid,), daemon=True) for pid in pids]
    try:
        for process in processes:
            process.start()
        yield
    finally:
        for process, pid in zip(processes, pids, strict=True):
            process.kill()
            process.join()
            os.kill(pid, signal.SIGCONT)


def judge(records: list[Record], best: float) -> Iterator[str]:
    if any(it.error for it in ended(records, 0, SURGE_FROM)):
        yield "something is refused at a load that fits"
    if (share := goodput(records, SURGE_FROM + 2, SURGE_UNTIL) / best) < 0.9:
        yield f"in the surge the hub does {share:.0%} of its best"
    if any(it.error and (it.kind, it.error) != ("book", "53T01") for it in records):
        yield "not only the hub's bookings are refused, or not only as overload"
    if any(it.error or it.wait > 0.5 for it in records if it.due >= SURGE_UNTIL + 2):
        yield "something is held back 2 s after the surge"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tidemark", required=True, metavar="PATH", help="the binary to run")
    parser.add_argument(
        "--stalls", action="store_true", help="stop each of the hub's nodes for half of the time, in spells of 30 ms"
    )
    arguments = parser.parse_args(namespace=argparse.Namespace(node_cores=None))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    own, *others = sorted(os.sched_getaffinity(0))
    if not others:
        parser.error("it needs two cores")
    os.sched_setaffinity(0, others)
    with running_cluster(arguments, CLUSTER, SCHEMA) as sites:
        hub, spoke, pids = sites["HUB"], sites["SPOKE"], [node["pid"] for node in sites["HUB"]["nodes"]]
        for thread in (thread for pid in pids for thread in os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {own})
        with stalling(pids if arguments.stalls else []):
            best = measure_best(hub)

            def rate(time: float) -> float:
                return best * (0.6 if time < SURGE_FROM else 1.5 if time < SURGE_UNTIL else 0.4)

            loads = [
                load("book", hub, "SELECT book('HUB')", 900, rate),
                load("note", hub, NOTE, 30, lambda _: 10),
                load("forwarded", spoke, NOTE, 30, lambda _: 10),
                load("elsewhere", spoke, "SELECT book('SPOKE')", 30, lambda _: 100),
            ]
            records = driver.drive_apart(loads, END, 1)
            # The speed of a shared machine drifts.
            best_after = measure_best(hub)
    print(f"best: {best:.0f} bookings a second, and {best_after:.0f} afterwards")
    spans = {"fits": (0, SURGE_FROM), "onset": (SURGE_FROM, SURGE_FROM + 2), "surge": (SURGE_FROM + 2, SURGE_UNTIL)}
    for name, (start, end) in (spans | {"falls": (SURGE_UNTIL, SURGE_UNTIL + 1), "after": (SURGE_UNTIL + 1, END)}).items():
        print(f"{name}:", summary(ended(records, start, end), end - start))
    broken = list(judge(records, min(best, best_after)))
    print("\n".join(f"broken: {it}" for it in broken) or "only the excess is refused")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
