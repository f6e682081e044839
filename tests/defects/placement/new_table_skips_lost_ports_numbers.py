#!/usr/bin/python3
"""A table that was made after a port had been retired as lost began that port's versions and feed at 2^34 + 1.

Promises: a new row starts "at 1, if nothing was ever deleted from that table and owner", and `seq` counts 1, 2, 3 (P22, P29).
The older table must still skip the lost port's numbers, and the new one must skip those of an heir that is lost in its turn.
A block that is open during a retirement must not see one row under two versions.
"""
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC = { D = 10 }\n[copies.older]\nD = ['A']\n"
STEP = 2**34


def session(site):
    connection = connect(sites[site])
    sql(connection, "SET statement_timeout = '60s'")
    return connection


def lose(port, heir):
    tidemark(folder, "fault", "kill", port).check_returncode()
    if tidemark(folder, "retire", port, "--heir", heir, "--yes", "--accept").returncode:
        failed(f"{port} was not retired")
    return session(heir)


def expect(connection, table, id, start):
    [(seen,)] = sql(connection, f"INSERT INTO {table} VALUES ('D', {id}) RETURNING _version")
    [(first,)] = sql(connection, f"SELECT min(seq) FROM tidemark.changes('{table}', 'D', 0, 10)")
    if (seen, first) != (start, start):
        wrong.append(f"row {id} of {table} has version {seen}, and the feed begins at {first}, for {start}")


with cluster(TOML, "--memory", "128") as (folder, sites):
    wrong, port, block = [], session("D"), session("A")
    sql(port, "CREATE TABLE older (owner text, id integer, PRIMARY KEY (owner, id))")
    expect(port, "older", 1, 1)
    read, deadline = "SELECT _version FROM older WHERE owner = 'D' AND id = 1", time.monotonic() + 60
    while attempt(block, "BEGIN READ ONLY") and attempt(block, read) != [(1,)]:
        if time.monotonic() > deadline:
            not_staged("the row did not reach the copy")
        sql(block, "ROLLBACK")
        time.sleep(0.1)
    heir = lose("D", "C")
    again = attempt(block, read)
    if isinstance(again, list) and again != [(1,)]:
        wrong.append(f"one block read version 1 and then {again}")
    block.close()
    sql(heir, "CREATE TABLE newer (owner text, id integer, PRIMARY KEY (owner, id))")
    expect(heir, "older", 2, STEP + 1)
    expect(heir, "newer", 1, 1)
    heir = lose("C", "B")
    expect(heir, "older", 3, 2 * STEP + 1)
    expect(heir, "newer", 1, STEP + 1)
    verdict(wrong, f"wrong: {wrong}")
