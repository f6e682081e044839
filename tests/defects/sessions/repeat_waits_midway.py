#!/usr/bin/python3
"""A request without BEGIN waits for an answer midway, at a Flush or a COPY. Its repeat gets 55T05, and so does another request that only begins alike.

Promises: a repeat gets the first answer and position (P74), and other statements or COPY data get 55T06 and have no effect (P75).
"""
from common import cluster, connect, sql, verdict
from pipelines import at_once, flushed, message, query, request


def copy(before, table, data):
    return [(query(f"{before}; COPY {table} FROM STDIN; {READ}"), b"G"), (message(b"d", data) + message(b"c"), b"Z")]


ADD, READ = "INSERT INTO log (n) VALUES (1) RETURNING random()", "SELECT count(*) FROM log"
CASES = {  # The first attempt, its repeats, and other requests.
    "flushes": (flushed(ADD, READ, ADD), [at_once(ADD, READ, ADD)], [flushed(ADD, ADD), flushed(ADD, READ), flushed(ADD, READ, ADD, ADD)]),
    "one piece": (at_once(ADD, READ), [flushed(ADD, READ)], [flushed(ADD)]),
    "a read": (flushed(READ, "SELECT random()"), [], [flushed(READ, ADD)]),
    "a copy": (copy(ADD, "log (n)", b"2\n"), [], [copy(ADD, "log (n)", b"3\n")]),
    "a new table": (copy("CREATE TABLE made (n int)", "made", b"2\n"), [], [copy("CREATE TABLE made (n int)", "made", b"3\n")]),
}

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    site, wrong = sites["A"], []
    admin = connect(site)
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int)")

    def expect(what, got, due):
        if got != due:
            wrong.append(f"{what}: {got}, not {due}")

    firsts = {name: request(site, name, *steps) for name, (steps, _, _) in CASES.items()}
    wrong += [f"{name} got {first}" for name, first in firsts.items() if isinstance(first, str)]
    for change in "INSERT INTO log VALUES (0)", "ALTER TABLE log RENAME n TO m":
        sql(admin, change)
        for name, (steps, repeats, others) in CASES.items():
            for repeat in steps, *repeats:
                expect(f"the repeat of {name}", request(site, name, *repeat), firsts[name])
            # After the rename, one that cannot compile may be told that.
            for other in others if change.startswith("INSERT") else []:
                expect(f"another request than {name}", request(site, name, *other), "55T06")
        # It must not run once it has had the first attempt's answers, even as a block.
        expect("a block", request(site, "flushes", *flushed(ADD, "BEGIN", "SAVEPOINT s", READ)), "55T05")
    expect("the rows", sql(admin, f"SELECT ({READ}), (SELECT count(*) FROM made)"), [(6, 1)])
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
