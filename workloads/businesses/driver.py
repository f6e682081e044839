"""The open-loop driver: a process for each site, and a thread for each open transaction."""

import copy
import gc
import itertools
import multiprocessing
import queue
import random
import time
from concurrent.futures import ProcessPoolExecutor
from threading import Semaphore, Thread

import psycopg2
from psycopg2.extensions import TRANSACTION_STATUS_IDLE, parse_dsn

from model import ANSWERED, IN_DOUBT, REFUSED, Request

FIRST_CONNECTIONS = 24  # For each site. More are opened whenever all are busy.
MOST_CONNECTIONS = 384
DRAIN_SECONDS = 10  # What has no answer this long after the last start is unfinished.
REFUSALS = {"55T01", "55T02", "53T01", "53100", "53200", "53300", "57014", "57P03"}


def connect(dsn, first_node=0):
    """Connects to a site, trying its nodes in turn from the given one."""
    options = parse_dsn(dsn)
    for key in ("host", "port"):
        values = options[key].split(",")
        first = first_node % len(values)
        options[key] = ",".join(values[first:] + values[:first])
    connection = psycopg2.connect(**options, connect_timeout=10)
    connection.autocommit = True
    return connection


def schedule(mix, traffic, rate, seconds, seed):
    """Draws every request in advance, with Poisson arrivals. `traffic` weighs the sites."""
    rng = random.Random(seed)
    weights = [kind.weight for kind in mix]
    requests = []
    due = rng.expovariate(rate)
    while due < seconds:
        kind = rng.choices(mix, weights)[0]
        site = kind.only_at or rng.choices(list(traffic), list(traffic.values()))[0]
        requests.append(Request(len(requests) + 1, kind.name, site, due, kind.choose(rng, site)))
        due += rng.expovariate(rate)
    return requests


class SiteClient:
    """Sends one site's requests when they are due, whether or not earlier ones have ended."""

    def __init__(self, dsn, mix, start, deadline):
        self.dsn = dsn
        self.kinds = {kind.name: kind for kind in mix}
        self.start = start
        self.deadline = deadline
        self.due = queue.SimpleQueue()
        self.idle = Semaphore(0)
        self.workers = []

    def drive(self, requests):
        for _ in range(FIRST_CONNECTIONS):
            self.add_worker()
            self.idle.release()
        for request in requests:
            time.sleep(max(0, self.start + request.due - time.monotonic()))
            if not self.idle.acquire(blocking=False) and len(self.workers) < MOST_CONNECTIONS:
                self.add_worker()
            self.due.put(request)
        for _ in self.workers:
            self.due.put(None)
        for worker in self.workers:
            worker.join(max(0, self.deadline - time.monotonic()))
        return [copy.copy(request) for request in requests]

    def add_worker(self):
        worker = Thread(target=self.work, args=(len(self.workers),), daemon=True)
        self.workers.append(worker)
        worker.start()

    def work(self, number):
        while time.monotonic() < self.deadline:
            try:
                connection = connect(self.dsn, number)
            except psycopg2.OperationalError:
                time.sleep(0.2)
                continue
            while not connection.closed:
                request = self.due.get()
                if request is None:
                    connection.close()
                    return
                self.attempt(connection, request)
                self.idle.release()

    def attempt(self, connection, request):
        """Runs one request, again after each 40001, and records what became of it."""
        while time.monotonic() < self.deadline:
            request.outcome = IN_DOUBT
            try:
                request.answer = self.kinds[request.kind].run(connection.cursor(), request)
            except psycopg2.Error as error:
                roll_back(connection)
                if error.pgcode == "40001":
                    request.outcome = REFUSED
                    request.retries += 1
                    continue
                request.error = error.pgcode or "lost connection"
                if error.pgcode == "40003" or connection.closed:
                    return
                request.outcome = REFUSED
                if error.pgcode not in REFUSALS:
                    request.unexpected = str(error)
            except Exception as error:  # An answer that the application could not use.
                connection.close()
                request.error = type(error).__name__
                request.unexpected = repr(error)
            else:
                request.wait = time.monotonic() - self.start - request.due
                request.outcome, request.error = ANSWERED, None
            return


def roll_back(connection):
    try:
        if not connection.closed and connection.get_transaction_status() != TRANSACTION_STATUS_IDLE:
            connection.cursor().execute("ROLLBACK")
    except psycopg2.Error:
        connection.close()


def drive_site(dsn, mix, requests, start, deadline):
    gc.disable()  # A collection would pause every thread, and be counted as a wait.
    return SiteClient(dsn, mix, start, deadline).drive(requests)


def drive(dsns, mix, requests, seconds):
    """Runs the schedule, and returns its requests with their outcomes filled in."""
    start = time.monotonic() + 2  # Time for the processes to start and connect.
    deadline = start + seconds + DRAIN_SECONDS
    with ProcessPoolExecutor(len(dsns), multiprocessing.get_context("fork")) as pool:
        sites = [
            pool.submit(drive_site, dsn, mix, [r for r in requests if r.site == site], start, deadline)
            for site, dsn in dsns.items()
        ]
        return list(itertools.chain.from_iterable(site.result() for site in sites))
