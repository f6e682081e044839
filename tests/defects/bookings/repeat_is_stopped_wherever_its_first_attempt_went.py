"""A repeat is answered from its own run, although its first attempt has taken effect at another owner.

Class: wrong
Promise: docs/request-ids.md: a repeat gets the first answer, and a block `55T05` at its first query or at the first that would
see the other's commit. docs/standby.md: an outcome under `await_standby` is given only once the standby has it.
Cause: only a commit looked for an attempt elsewhere, and a sell-out believed the first owner that it asked.
Right outcome: each case in the table below.
"""

import time

from _takeover import fault
from defaults import attempt, cluster, connect, sql, verdict

TOML = """
sites = { A = 1, B = 1, C = 1, D = 1 }
links = { A = { B = 20, C = 20, D = 20 }, B = { C = 20, D = 20 }, C = { D = 20 } }
groups.G = ["C", "D"]
copies.seats = { B = ["A", "D"], C = ["A", "D"] }
standby.A = "D"
accepts_writes = { B = ["*"], C = ["*"] }
"""
# A timeout is no part of the request. Here it stands for whatever else may steer an attempt.
SCHEMA = """
CREATE TABLE jobs (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE seats (port text, k int, free int, PRIMARY KEY (port, k));
CREATE FUNCTION place(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE way int := substr(current_setting('lock_timeout'), 1, 1)::int;
BEGIN
    IF way = 1 THEN INSERT INTO jobs VALUES ('B', x); RETURN 'B'; END IF;
    IF way = 2 THEN INSERT INTO jobs VALUES ('C', x); RETURN 'C'; END IF;
    IF way = 3 THEN RAISE 'closed'; END IF;
    IF way <> 5 THEN PERFORM FROM seats WHERE port = 'B' AND free > 0; END IF;
    IF way <> 4 THEN PERFORM FROM seats WHERE port = 'C' AND free > 0; END IF;
    DELETE FROM jobs WHERE port = tidemark.local_site() AND k = -1;
    RETURN 'sold out';
END $$"""
AT_B, AT_C, FAILS, ASKS_B, ASKS_C, ASKS_BOTH = range(1, 7)
NO_ROWS = "SELECT random()"


def call(site, k, way):
    connection = connect(sites[site])
    sql(connection, f"SET lock_timeout = '{way}1s'")
    answer = attempt(connection, f"SELECT place({k}), tidemark.request_id('r{k}')")
    return answer if isinstance(answer, str) else answer[0][0]


def block(site, k, *texts):
    """The index of the statement that failed, and its SQLSTATE."""
    connection = connect(sites[site])
    sql(connection, f"BEGIN; SET LOCAL tidemark.request_id = 'r{k}'")
    told = ((index, attempt(connection, text)) for index, text in enumerate([*texts, "COMMIT"]))
    return next((it for it in told if isinstance(it[1], str)), "committed")


def later(first):
    time.sleep(1)
    return first


with cluster(TOML, "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    sql(connect(sites["B"]), "INSERT INTO seats VALUES ('B', 1, 0)")
    time.sleep(1)
    copied, shared = ("SELECT count(*) FROM seats WHERE port = 'B'", "SELECT count(*) FROM jobs WHERE port = 'G'")
    table = {
        "an error at the same port": ([call("A", 1, AT_B), call("A", 1, FAILS)], ["B", "B"]),
        "a block at a port with no copy": (
            [block("A", 2, NO_ROWS, "INSERT INTO jobs VALUES ('B', 2)"), block("A", 2, NO_ROWS)],
            ["committed", (0, "55T05")],
        ),
        "a copy at the second query": (
            [later(block("A", 3, NO_ROWS, copied, "INSERT INTO seats VALUES ('B', 3, 0)")), block("D", 3, NO_ROWS, copied)],
            ["committed", (1, "55T05")],
        ),
        "a group at the second query": (
            [later(block("D", 4, NO_ROWS, shared, "INSERT INTO jobs VALUES ('G', 4)")), block("C", 4, NO_ROWS, shared)],
            ["committed", (1, "40003")],
        ),
        "a sell-out at the lower owner": (
            [call("D", 5, ASKS_B), call("C", 5, AT_C), call("A", 5, ASKS_BOTH)],
            ["sold out", "C", "C"],
        ),
        "a sell-out at the higher owner": (
            [call("D", 6, ASKS_C), call("B", 6, AT_B), call("A", 6, ASKS_BOTH)],
            ["sold out", "B", "B"],
        ),
    }
    fault(folder, "partition", "D", "rest")
    time.sleep(1)
    awaited = "SET LOCAL tidemark.await_standby = on"
    table["a sell-out without its standby"] = (block("A", 7, awaited, "DELETE FROM jobs WHERE port = 'A'"), (2, "40003"))
wrong = {name: seen for name, (seen, due) in table.items() if seen != due}
verdict(bool(wrong), str(wrong or f"all {len(table)} cases are right"))
