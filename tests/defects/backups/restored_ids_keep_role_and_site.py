#!/usr/bin/python3
"""Request ids come back from a backup under their own role and at their own site, with their answers, however many there are.

The roles have other serial numbers in the new cluster, one of them has been dropped, and one answer is too long to be carried.
Promises: a request takes effect at most once at its site (P73), a repeat gets the first answer (P74), and each role has its own ids (P76).
"""
import time
import psycopg2
from common import attempt, cluster, connect, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n"
ROLES = ["gone", "Till 2", "desk"]
MANY = 30000  # More than one call gives.
LONG = ", repeat('x', 9000000)"
PASSING = ["40001", "40003", "53T01", "55T01", "55T02", "57014"]


def insist(connection, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, text)) in PASSING and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer


def log_in(site, role):
    """A site may hear of a role after it has been acknowledged."""
    deadline = time.monotonic() + 120
    while True:
        try:
            return connect(site, user=role, password="p") if role else connect(site)
        except psycopg2.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def pay(connection, port, id, more=""):
    return insist(connection, f"SET tidemark.request_id = '{id}'; UPDATE accounts SET paid = paid + 1 WHERE port = '{port}' RETURNING paid{more}")


def pay_all(sites, roles):
    return {(port, role): pay(log_in(sites[port], role), port, "it''s \\ \n é") for port in "AB" for role in roles}


with cluster(TOML, "--memory", "256") as (folder, sites), cluster(TOML, "--memory", "256") as (new_folder, new_sites):
    old, wrong = connect(sites["A"]), []
    users = "".join(f"""CREATE USER "{role}" PASSWORD 'p' IN ROLE tidemark_writer;""" for role in ROLES)
    insist(old, f"SET tidemark.request_id = 'schema'; CREATE TABLE accounts (port text PRIMARY KEY, paid integer) WITH (tidemark.owner_column = port); {users}")
    for port in "AB":
        insist(connect(sites[port]), f"SET tidemark.request_id = 'open'; INSERT INTO accounts VALUES ('{port}', 0)")
    first = pay_all(sites, [*ROLES, None])
    # Made directly, which is far quicker than so many commits.
    many = f"array_agg(rpad('n' || n, 100, '.')), array_agg(''::bytea) FROM generate_series(1, {MANY}) n"
    insist(old, "SELECT tidemark.restore_request_ids('', ids, records) FROM (SELECT " + many + ") AS many (ids, records)")
    last = pay(old, "A", "z")
    pay(old, "A", "long", LONG)
    insist(old, "SET tidemark.request_id = 'drop'; DROP ROLE gone")
    tidemark(folder, "backup", f"{folder}-backup", check=True)
    tidemark(new_folder, "restore", f"{folder}-backup", check=True)

    def expect(what, got, due):
        if got != due:
            wrong.append(f"{what}: {str(got)[:200]}")

    new, desk = connect(new_sites["A"]), log_in(new_sites["A"], "desk")
    expect("the repeats", pay_all(new_sites, [*ROLES[1:], None]), {who: it for who, it in first.items() if who[1] != "gone"})
    count = "SELECT count(*) FROM tidemark.request_ids('A', '\\x000000006e') WHERE request_id LIKE 'n%'"
    expect("the ids of one call", insist(new, count), [(10 * 2048,)])  # The whole pages that make 4 MiB.
    expect("an id after the first page", pay(new, "A", "z"), last)
    expect("the long answer", pay(new, "A", "long", LONG), "55T05")
    expect("another request", pay(new, "A", "z", ", 1"), "55T06")
    expect("another role", pay(desk, "A", "z"), [(7,)])
    expect("a writer reads ids", insist(desk, "SELECT * FROM tidemark.request_ids('A', '')"), "42501")
    expect("a writer makes ids", insist(desk, "SELECT tidemark.restore_request_ids('', '{a}', '{b}')"), "42501")
    verdict(bool(wrong), "; ".join(wrong) or "every repeat was recognised")
