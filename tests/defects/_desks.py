"""A flood of writes beside desks, whose blocks change one row each and spend their time at the client."""

import asyncio
import collections
import multiprocessing
import random
import time

import asyncpg
from defaults import connect, sql

DESKS, LISTS, SECONDS = 150, 40, 6


def make_tables(site):
    admin = connect(site)
    sql(admin, "CREATE TABLE prices (port text, list int, id int, cents int, PRIMARY KEY (port, list, id))")
    sql(admin, "CREATE TABLE sailings (port text, id int, free int, PRIMARY KEY (port, id))")
    sql(admin, f"INSERT INTO sailings SELECT 'A', n, 0 FROM generate_series(0, {DESKS}) n")
    for number in range(LISTS):
        sql(admin, f"INSERT INTO prices SELECT 'A', {number}, n, 0 FROM generate_series(1, 300) n")


async def raise_prices(connection, number):
    await connection.execute("UPDATE prices SET cents = cents + 1 WHERE port = 'A' AND list = $1", number % LISTS)


async def book(connection, number):
    await connection.execute("BEGIN")
    free = await connection.fetchval("SELECT free FROM sailings WHERE port = 'A' AND id = $1", number)
    await asyncio.sleep(0.6)
    await connection.execute("UPDATE sailings SET free = $2 WHERE port = 'A' AND id = $1", number, free - 1)
    await connection.execute("COMMIT")
    await asyncio.sleep(random.random() * 0.2)


def crowd(connected, site, node, size, work):
    answers = collections.Counter()

    async def client(connection, number, began):
        await asyncio.sleep(random.random() * 0.6)
        while time.time() < began + SECONDS:
            try:
                await work(connection, number)
                answers["ok"] += 1
            except asyncpg.PostgresError as error:
                answers[error.sqlstate] += 1
                if connection.is_in_transaction():
                    await connection.execute("ROLLBACK")
                await asyncio.sleep(0.4 if work is book else 0.05)
        await connection.close()

    async def run():
        address = site["nodes"][node]
        connections = [await asyncpg.connect(site["dsn"], host=address["host"], port=address["port"]) for _ in range(size)]
        connected.wait(120)
        await asyncio.gather(*(client(connection, number, time.time()) for number, connection in enumerate(connections)))

    asyncio.run(run())
    return dict(answers)


def flood_and_desks(flooded_from, site, node=0, job=raise_prices, jobs=300):
    """Counts the answers of each. The flood goes through the first node of its site, and the desks through that `node` of theirs."""
    context = multiprocessing.get_context("fork")
    with context.Manager() as manager, context.Pool(2) as pool:
        connected = manager.Barrier(2)
        return pool.starmap(crowd, [(connected, flooded_from, 0, jobs, job), (connected, site, node, DESKS, book)], 1)
