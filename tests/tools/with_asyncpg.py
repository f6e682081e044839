"""asyncpg, which sends everything in binary and asks the catalog about types. Usage: with_asyncpg.py URL"""

import asyncio
import datetime
import decimal
import ipaddress
import json
import sys

import asyncpg


async def main(url):
    async with asyncpg.create_pool(url, min_size=1, max_size=2) as pool:
        async with pool.acquire() as connection:
            await first_version(connection)
        async with pool.acquire() as connection:
            await second_version(connection)


async def first_version(connection):
    await connection.execute("""
        CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE, dob date, grade char(2), height real, fax text);
        CREATE TABLE visits (
            user_id integer NOT NULL REFERENCES users ON DELETE CASCADE,
            at time, paid numeric(8, 2), rooms smallint[], origin inet, notes jsonb
        )""")
    await connection.set_type_codec("jsonb", encoder=json.dumps, decoder=json.loads, schema="pg_catalog")
    born = datetime.date(1984, 3, 1)
    insert = "INSERT INTO users (name, dob, grade, height) VALUES ($1, $2, $3, $4) RETURNING id"
    bob = await connection.fetchval(insert, "Bob", born, "A", 1.75)
    assert tuple(await connection.fetchrow("SELECT * FROM users WHERE name = $1", "Bob")) == (bob, "Bob", born, "A ", 1.75, None)

    visit = (bob, datetime.time(9, 30), decimal.Decimal("12.50"), [1, 2], ipaddress.ip_address("10.0.0.1"), {"late": True})
    await connection.executemany("INSERT INTO visits VALUES ($1, $2, $3, $4, $5, $6)", [visit] * 2)
    await connection.copy_records_to_table("visits", records=[(bob, [3])], columns=["user_id", "rooms"])
    async with connection.transaction():
        await connection.execute("INSERT INTO users (name) VALUES ('Ann')")
        try:
            async with connection.transaction():
                await connection.execute("INSERT INTO users (name) VALUES ('Cy')")
                await connection.execute("INSERT INTO users (name) VALUES ('Bob')")
        except asyncpg.UniqueViolationError:
            pass
        assert [row["name"] async for row in connection.cursor("SELECT name FROM users ORDER BY name")] == ["Ann", "Bob"]
    joined = "SELECT visits.* FROM visits JOIN users ON users.id = user_id WHERE name = ANY ($1::varchar[]) AND rooms && $2"
    assert [tuple(row) for row in await connection.fetch(joined, ["Bob"], [2])] == [visit] * 2


async def second_version(connection):
    async with connection.transaction():
        await connection.execute("""
            ALTER TABLE users ADD COLUMN active boolean NOT NULL DEFAULT true, DROP COLUMN fax;
            ALTER TABLE users RENAME COLUMN dob TO born""")
    columns = await connection.fetch(
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position", "users")
    assert [tuple(column) for column in columns] == [
        ("id", "integer"), ("name", "text"), ("born", "date"), ("grade", "character"), ("height", "real"), ("active", "boolean")]
    await connection.execute("DELETE FROM users WHERE active AND born IS NOT NULL")
    assert await connection.fetchval("SELECT count(*) FROM visits") == 0


asyncio.run(main(sys.argv[1]))
