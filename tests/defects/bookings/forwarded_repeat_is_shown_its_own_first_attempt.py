"""The repeat of a forwarded block is not stopped at its first query, so it reads its own first attempt's effects, and is told
"sold out" or `55T06`.

An ORM's booking at B loads A's voyage, and writes back one less. It commits, and a second later the same code runs again at
the same port under the same id, as after a lost answer. The attempts do not overlap, and there is no fault. If the first sold
the last slot, the repeat finds none and rolls back, so the customer hears "sold out" for a booking that stands. Otherwise it
writes the next number and gets `55T06`, which says that the id was another request's, so a client that takes a new id books
twice. At the owner, and at a port with no copy, both repeats get `55T05` at their first query.

Class: wrong
Promise: docs/request-ids.md: "The first statements of a block, the same as far as they go: `55T05` at its first query: the id
is used", and the id "of a forwarded write also holds at its owner, from whichever port it is sent". Only "if two attempts
overlap" may the later get `55T06`.
Cause: `ask_sites_about_request_id` (crates/session/src/transaction/states/forwarding.rs) asks an owner only once the block is
away, or at a fruitless write or COMMIT. The client's own site is asked at the first query, and has logged a referral for this
id, but `run_once` (crates/executor/src/executor.rs) looks at that only if the program commits. It does not look for the first
attempt's receipt in the copy that was read either (`having_read` is filtered by `commits`).
Right outcome: each repeat gets `55T05`, as in the controls, or `40003`.
"""

import time

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[copies.copied]
A = ["B"]
[accepts_writes]
A = ["B"]
"""
voyages = iter(range(100))


def book(site, table, voyage):
    connection, row = connect(sites[site]), f"WHERE port = 'A' AND voyage = {voyage}"
    try:
        sql(connection, "BEGIN")
        sql(connection, f"SELECT tidemark.request_id('booking-{voyage}')")
        [(free,)] = sql(connection, f"SELECT free FROM {table} {row}")
        if free == 0:
            sql(connection, "ROLLBACK")
            return "sold out"
        sql(connection, f"UPDATE {table} SET free = {free - 1} {row}")
        sql(connection, "COMMIT")
        return "booked"
    except psycopg2.Error as error:
        return error.pgcode


def repeats(site, table):
    """What the repeat hears, if its first attempt took the last slot, and if it left some."""
    heard = []
    for free in 1, 50:
        voyage = next(voyages)
        sql(owner, f"INSERT INTO {table} VALUES ('A', {voyage}, {free})")
        time.sleep(0.5)
        if (first := book(site, table, voyage)) != "booked":
            not_staged(f"a first attempt got {first}")
        time.sleep(1)
        heard.append(book(site, table, voyage))
    return heard


with cluster(TOML, "--memory", "256") as (folder, sites):
    owner = connect(sites["A"])
    for table in "copied", "uncopied":
        sql(owner, f"CREATE TABLE {table} (port text, voyage int, free int, PRIMARY KEY (port, voyage))")
    controls = repeats("A", "copied") + repeats("B", "uncopied")
    if set(controls) != {"55T05"}:
        not_staged(f"the controls got {controls}")
    seen = repeats("B", "copied")
    verdict(
        not set(seen) <= {"55T05", "40003"},
        f"both first attempts were booked, and their repeats at the same port got {seen}; the controls got 55T05",
    )
