"""Two transactions each delete a row and insert another, and the `_version`s that they are told fit no serial order.

Class: wrong
Promise: P14, "All committed transactions ... form one serial order", and P16, "`tidemark.position` is that order", with docs/tables.md:
a new row starts "above the highest version deleted there", in that table and owner. P22's rule for a single key is not broken by this.
Cause: the highest deleted version is kept in the frontier (crates/core/src/site/frontier.rs, `deleted`), and is not a key that a run
reads. So it seems that a run which has waited for a fence or a tide is kept (run/memo.rs) although a deletion has committed meanwhile.
Right outcome: the later of the two, by position, gives its new row a version above that of the row which the earlier one deleted.

There is no fault, and the settings are the defaults. The control sends the two one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = (
    '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 100 }\n[copies.items]\nA = ["B"]\nB = ["A"]\n[settings]\norder = ["A", "B"]\n'
)
ROUNDS = 8


def replace(connection, old):
    """Its position, the version of the row that it deleted, and that of the row that it inserted."""
    [(deleted,)] = sql(connection, f"SET tidemark.max_lag = 0; SELECT _version FROM items WHERE o = 'B' AND k = {old}")
    sql(connection, "RESET tidemark.max_lag")
    [(new,)] = sql(
        connection, f"DELETE FROM items WHERE o = 'B' AND k = {old}; INSERT INTO items VALUES ('B', {old + 2}) RETURNING _version"
    )
    return sql(connection, "SHOW tidemark.position")[0][0], deleted, new


def wrong_rounds(connections, first_key, at_once):
    wrong = []
    for key in range(first_key, first_key + 10 * ROUNDS, 10):
        sql(connections[0], f"INSERT INTO items VALUES ('B', {key}), ('B', {key + 1})")
        with ThreadPoolExecutor(at_once) as pool:
            (_, deleted, _), (_, _, new) = sorted(pool.map(replace, connections, [key, key + 1]))
        if new <= deleted:
            wrong.append(f"a new row got version {new} after one of version {deleted} was deleted")
    return wrong


with cluster(CLUSTER) as (folder, sites):
    connections = [connect(sites["B"]), connect(sites["B"])]
    try:
        sql(connections[0], "CREATE TABLE items (o text, k integer, PRIMARY KEY (o, k))")
        control, seen = wrong_rounds(connections, 0, 1), wrong_rounds(connections, 1000, 2)
    except psycopg2.Error as error:
        not_staged(f"a statement was refused: {error}")
if control:
    not_staged(f"even one after the other, {control[0]}")
verdict(bool(seen), f"{len(seen)} of {ROUNDS} overlapping pairs fit no serial order, and none of those sent in turn {seen[:1]}")
