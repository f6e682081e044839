"""Books slots with psycopg 3, each exactly once. Usage: book.py DSN FIRST_SLOT COUNT"""

import contextlib
import os
import re
import socket
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg_pool import ConnectionPool

# The outcome is unknown, or the refusal is one that passes. See docs/errors.md.
WORTH_ANOTHER_NODE = {"40003", "55T01", "57P01", "57P03"}
WORTH_REPEATING = WORTH_ANOTHER_NODE | {"53T01", "55T02", "57014"}
PATIENCE_SECONDS = 60
ANSWER_SECONDS = 5
DESKS = 10

# The node in use, as an index into the pools.
current = 0


@contextlib.contextmanager
def time_limit(connection):
    """psycopg waits for a silent node for ever, so this hangs up on it."""
    with socket.socket(fileno=os.dup(connection.fileno())) as line:
        timer = threading.Timer(ANSWER_SECONDS, line.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()


def attempt(pool, request_id, slot):
    with pool.connection(timeout=ANSWER_SECONDS) as connection, time_limit(connection):
        arguments = (request_id, "SGSIN", 7, slot, 4711, ["NLRTM", "DEHAM", "BEANR"])
        return connection.execute("SELECT tidemark.request_id(%s), book(%s, %s, %s, %s, %s)", arguments).fetchone()[1]


def book(pools, slot):
    global current
    # One id for the booking, however many attempts it takes.
    request_id = str(uuid.uuid4())
    deadline = time.monotonic() + PATIENCE_SECONDS
    may_be_booked = False
    while True:
        node = current
        try:
            return attempt(pools[node], request_id, slot)
        except psycopg.Error as error:
            connection_lost = error.sqlstate is None and isinstance(error, psycopg.OperationalError)
            may_be_booked |= connection_lost or error.sqlstate == "40003"
            if not (connection_lost or error.sqlstate in WORTH_REPEATING) or time.monotonic() > deadline:
                # An error speaks only for its own attempt.
                if may_be_booked:
                    raise RuntimeError(f"slot {slot} may be booked: repeat request {request_id} to find out") from None
                raise
            if node == current and (connection_lost or error.sqlstate in WORTH_ANOTHER_NODE):
                current = (node + 1) % len(pools)
            time.sleep(0.1)


def main():
    dsn, first, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    slots = range(first, first + count)
    before, hosts, after = re.fullmatch("(.*@)([^/]+)(.*)", dsn).groups()
    # With autocommit the call is a whole transaction, so a repeat gets the first answer.
    options = {"autocommit": True, "connect_timeout": 2}
    with contextlib.ExitStack() as stack:
        # A pool for each node, so that a node that fails can be left with all its connections.
        pools = [ConnectionPool(before + host + after, min_size=DESKS, kwargs=options, open=False) for host in hosts.split(",")]
        pools = [stack.enter_context(pool) for pool in pools]
        threads = stack.enter_context(ThreadPoolExecutor(DESKS))
        bookings = [threads.submit(book, pools, slot) for slot in slots]
        for slot, booking in zip(slots, bookings):
            print(f"slot {slot}: {booking.exception() or booking.result()}")
    sys.exit(any(booking.exception() for booking in bookings))


if __name__ == "__main__":
    main()
