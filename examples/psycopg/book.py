"""Books slots with psycopg 3, each exactly once. Usage: book.py DSN FIRST_SLOT COUNT"""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg import sql
from psycopg_pool import ConnectionPool

# The outcome is unknown, or the refusal is one that passes. See docs/sql.md.
WORTH_REPEATING = {"40003", "53T01", "55T01", "55T02", "57014", "57P01", "57P03"}
PATIENCE_SECONDS = 60


def book(pool, slot):
    # One id for the booking, however many attempts it takes.
    name_request = sql.SQL("SET tidemark.request_id = {}").format(str(uuid.uuid4()))
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            with pool.connection() as connection:
                connection.execute(name_request, prepare=False)
                arguments = ("SGSIN", 7, slot, 4711, ["NLRTM", "DEHAM", "BEANR"])
                return connection.execute("SELECT book(%s, %s, %s, %s, %s)", arguments).fetchone()[0]
        except psycopg.Error as error:
            connection_lost = error.sqlstate is None and isinstance(error, psycopg.OperationalError)
            if not (connection_lost or error.sqlstate in WORTH_REPEATING) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def main():
    dsn, first, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    slots = range(first, first + count)
    # With autocommit the call is a whole transaction, so a repeat gets the first answer.
    options = {"autocommit": True, "connect_timeout": 2}
    with ConnectionPool(dsn, min_size=4, kwargs=options) as pool, ThreadPoolExecutor(4) as threads:
        for slot, answer in zip(slots, threads.map(lambda slot: book(pool, slot), slots)):
            print(f"slot {slot}: {answer}")


if __name__ == "__main__":
    main()
