"""An open-loop driver that is cheap enough to fill a machine: one event loop for some ports, and one statement a transaction."""

import gc
import multiprocessing
import os
import random
import select
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

import psycopg2
from psycopg2.extensions import POLL_OK, POLL_READ, parse_dsn

DRAIN_SECONDS = 8  # What has no answer this long after the last start is unfinished.
UNFINISHED = "unfinished"
LOST = "lost connection"


class Call(NamedTuple):
    kind: str
    key: Any  # What the workload's check needs to know of it.
    sql: str


class Record(NamedTuple):
    port: str
    kind: str
    key: Any
    due: float  # Seconds from the start.
    wait: float  # From then until its answer or its error.
    error: str | None
    answer: Any


@dataclass(frozen=True)
class Load:
    """One port's traffic."""

    port: str
    dsn: str
    terminals: int
    rate: Callable[[float], float]  # At a time.
    draw: Callable[[random.Random, str], Call]


def wait_until_ready(connection: Any) -> None:
    while (state := connection.poll()) != POLL_OK:
        select_on = select.poll()
        select_on.register(connection, select.POLLIN if state == POLL_READ else select.POLLOUT)
        select_on.poll()


def connect(load: Load) -> list[Any]:
    """Returns a cursor for each terminal, spread over the port's nodes."""
    options = parse_dsn(load.dsn)
    nodes = list(zip(options["host"].split(","), options["port"].split(","), strict=True))
    cursors = []
    for number in range(load.terminals):
        host, port = nodes[number % len(nodes)]
        connection = psycopg2.connect(**{**options, "host": host, "port": port}, async_=True)
        wait_until_ready(connection)
        cursors.append(connection.cursor())
    return cursors


def schedule(loads: list[Load], seconds: float, seed: int) -> deque[tuple[float, str, Call]]:
    arrivals = []
    for load in loads:
        rng, due = random.Random(f"{seed} {load.port}"), 0.0
        while (due := due + rng.expovariate(load.rate(due))) < seconds:
            arrivals.append((due, load.port, load.draw(rng, load.port)))
    return deque(sorted(arrivals, key=lambda arrival: arrival[0]))


def drive(loads: list[Load], seconds: float, seed: int, all_ready: Callable[[], object]) -> list[Record]:
    """A transaction starts when it is due, or else when its port next has an idle terminal."""
    os.setsid()  # Linux then gives it a node's share of the cores, and not a part of its parent's.
    gc.disable()
    coming = schedule(loads, seconds, seed)
    idle = {load.port: deque(connect(load)) for load in loads}
    backlog: dict[str, deque[tuple[float, str, Call]]] = {load.port: deque() for load in loads}
    running: dict[int, tuple[Any, tuple[float, str, Call]]] = {}
    records, events = [], select.epoll()
    for cursors in idle.values():
        for cursor in cursors:
            events.register(cursor.connection, select.EPOLLIN | select.EPOLLET)
    all_ready()
    start = time.monotonic()

    def dispatch(port: str) -> None:
        while backlog[port] and idle[port]:
            cursor, arrival = idle[port].popleft(), backlog[port].popleft()
            cursor.execute(arrival[2].sql)
            running[cursor.connection.fileno()] = (cursor, arrival)

    while (coming or running) and (now := time.monotonic() - start) < seconds + DRAIN_SECONDS:
        while coming and coming[0][0] <= now:
            arrival = coming.popleft()
            backlog[arrival[1]].append(arrival)
            dispatch(arrival[1])
        for socket, _ in events.poll(0.001):
            if socket not in running:
                continue
            cursor, (due, port, call) = running[socket]
            error, answer = None, None
            try:
                if cursor.connection.poll() != POLL_OK:
                    continue
                answer = cursor.fetchone()[0]
            except psycopg2.Error as failure:
                error = failure.pgcode or LOST
            del running[socket]
            records.append(Record(port, call.kind, call.key, due, time.monotonic() - start - due, error, answer))
            if not cursor.connection.closed:
                idle[port].append(cursor)
                dispatch(port)
    left = [arrival for _, arrival in running.values()] + [arrival for queue in backlog.values() for arrival in queue]
    return records + [Record(port, call.kind, call.key, due, float("inf"), UNFINISHED, None) for due, port, call in left]


def drive_apart(loads: list[Load], seconds: float, seed: int) -> list[Record]:
    """A process drives each load."""
    processes = multiprocessing.get_context("fork")
    ready, pipes = processes.Barrier(len(loads)), []

    def drive_one(load: Load, results: Connection) -> None:
        try:
            results.send(drive([load], seconds, seed, ready.wait))
        finally:
            ready.abort()

    for load in loads:
        receiver, sender = processes.Pipe(duplex=False)
        processes.Process(target=drive_one, args=(load, sender), daemon=True).start()
        sender.close()
        pipes.append(receiver)
    return [record for pipe in pipes for record in pipe.recv()]
