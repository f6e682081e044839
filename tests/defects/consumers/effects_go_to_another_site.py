"""A transaction that has been sent to another site notifies or claims there, where its own site's listeners and workers never learn of it.

Class: wrong
Promise: docs/queues.md: "workers on any node get different rows", and "Every listener at the site hears them".
Cause: an owner took notifications from a transaction that had come only to read, and claims on any group's row that it writes.
Right outcome: those are refused. A forwarded write notifies at its owner, also if it finds no row, and claims at the usual member.
"""

import time

from defaults import attempt, cluster, connect, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 10, C = 10 }, B = { C = 10 } }
groups.G = ["A", "B"]
accepts_writes = { A = ["B", "C"], B = ["C"], G = ["C"] }
"""
SCHEMA = """
CREATE TABLE rates (id int PRIMARY KEY, cents int);
CREATE TABLE jobs (port text, id int, PRIMARY KEY (port, id));
INSERT INTO rates VALUES (1, 100);
INSERT INTO jobs VALUES ('G', 1), ('A', 1);
CREATE FUNCTION raise(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE rates SET cents = cents + 1 WHERE id = n;
    NOTIFY news;
END $$;
"""
CLAIM = "SELECT id FROM jobs WHERE port = '%s' LIMIT 1 FOR UPDATE SKIP LOCKED"
# The client's site, its statements, the first error, and how many notifications A is to hear.
CASES = [
    ("B", ["SELECT pg_notify('news', cents::text) FROM rates"], "55T03", 0),
    ("B", ["BEGIN", "SELECT * FROM jobs WHERE port = 'A'", "NOTIFY news", "COMMIT"], "55T03", 0),
    ("B", ["UPDATE rates SET cents = 0 WHERE id = 0; NOTIFY news"], None, 1),
    ("B", ["SELECT raise(0)"], None, 1),
    ("B", ["BEGIN", "SELECT * FROM rates", "NOTIFY news", "SELECT raise(1)", "COMMIT"], None, 1),
    ("B", ["BEGIN", CLAIM % "A", "NOTIFY news", "COMMIT"], None, 1),
    ("B", ["BEGIN", "INSERT INTO jobs VALUES ('A', 2)", CLAIM % "G", "COMMIT"], "42501", 0),
    ("B", ["BEGIN", CLAIM % "G", "INSERT INTO jobs VALUES ('A', 3)", "COMMIT"], "42501", 0),
    ("C", ["BEGIN", "INSERT INTO jobs VALUES ('B', 4)", CLAIM % "G", "COMMIT"], "42501", 0),
    ("C", ["BEGIN", "INSERT INTO jobs VALUES ('A', 5)", CLAIM % "G", "COMMIT"], None, 0),
]


def run(site, statements):
    connection = connect(sites[site])
    errors = [it for it in [attempt(connection, text) for text in statements] if isinstance(it, str)]
    sql(listener, "NOTIFY news, 'end'")
    while not any(it.payload == "end" for it in listener.notifies):
        time.sleep(0.05)
        listener.poll()
    heard = len(listener.notifies) - 1
    listener.notifies.clear()
    return next(iter(errors), None), heard


with cluster(TOML, "--memory", "256") as (folder, sites):
    listener = connect(sites["A"])
    sql(listener, SCHEMA)
    sql(listener, "LISTEN news")
    time.sleep(2)
    wrong = [(texts, seen) for site, texts, *right in CASES if (seen := run(site, texts)) != tuple(right)]
    verdict(bool(wrong), f"these got another first error, or had A hear another number: {wrong}")
