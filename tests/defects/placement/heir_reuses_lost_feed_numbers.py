#!/usr/bin/python3
"""After a port is retired as lost, its heir gave out feed numbers that the port had given (P29, P30).

A consumer that had followed the feed at the port, and was pointed at the heir with its last `seq`, got no error, and missed changes of the heir.
`alone` has no copy, and `copied` has one. A consumer that starts afresh must get all that was kept, and be able to go on from there.
"""
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[report_copies.copied]\nC = ["B"]\n'
KEPT = {"alone": [], "copied": [1, 2, 3]}


def insert(connection, first, last):
    for table in KEPT:
        sql(connection, f"INSERT INTO {table} SELECT 'C', generate_series({first}, {last})")


def follow(connection, table, after):
    return attempt(connection, f"SELECT seq, (key->>'k')::int, cursor FROM tidemark.changes('{table}', 'C', '{after}', 100)")


with cluster(TOML, "--memory", "128") as (folder, sites):
    b, c = connect(sites["B"]), connect(sites["C"])
    for connection in b, c:
        sql(connection, "SET statement_timeout = '60s'")
    for table in KEPT:
        sql(c, f"CREATE TABLE {table} (o text, k int, PRIMARY KEY (o, k))")
    insert(c, 1, 3)
    deadline = time.monotonic() + 60
    while attempt(b, "SELECT count(*) FROM copied WHERE o = 'C'") != [(3,)]:
        if time.monotonic() > deadline:
            not_staged("the rows did not reach the copy")
        time.sleep(0.1)
    tidemark(folder, "fault", "partition", "C", "rest").check_returncode()
    try:
        insert(c, 4, 6)
    except psycopg2.Error:
        not_staged("C could not write while it was cut off")
    last = {table: follow(c, table, 0)[-1][2] for table in KEPT}
    tidemark(folder, "fault", "kill", "C").check_returncode()
    if tidemark(folder, "retire", "C", "--heir", "B", "--yes", "--accept").returncode:
        failed("C was not retired")
    insert(b, 101, 108)
    wrong, new = [], list(range(101, 109))
    for table, kept in KEPT.items():
        rest, whole = follow(b, table, last[table]), follow(b, table, 0)
        if rest != "55T04" and [k for _, k, _ in rest][-len(new):] != new:
            wrong.append(f"{table} after {last[table]}: {rest}")
        if whole == "55T04" or [k for _, k, _ in whole] != kept + new or follow(b, table, whole[0][2]) != whole[1:]:
            wrong.append(f"{table} from its start: {whole}")
    verdict(wrong, f"the heir wrote 101 to 108; wrong: {wrong}")
