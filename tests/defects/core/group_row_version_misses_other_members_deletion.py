"""A member of a group inserts a row whose `_version` is below that of another row, which another member deleted earlier in the serial order.

Class: wrong
Promise: P14 and P16, with docs/tables.md: a new row starts "above the highest version deleted there". P22's rule for a single key holds.
Cause: an insert reads only its own key, so it does not wait at the fence behind which the other member deletes another.
Right outcome: if the insert is the later of the two by position, its version is above that of the deleted row.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 200 }\n[groups]\nG = ["A", "B"]\n[settings]\norder = ["A", "B"]\n'


def write(connection, text):
    """Its position, and the version that it returns."""
    [(version,)] = sql(connection, f"{text} RETURNING _version")
    return sql(connection, "SHOW tidemark.position")[0][0], version


with cluster(CLUSTER) as (folder, sites), ThreadPoolExecutor(1) as pool:
    a, b, wrong = connect(sites["A"]), connect(sites["B"]), 0
    try:
        sql(a, "CREATE TABLE items (o text, k integer, PRIMARY KEY (o, k))")
        for k in range(10):
            sql(a, f"INSERT INTO items VALUES ('G', {k})")
            deletion = pool.submit(write, b, f"DELETE FROM items WHERE o = 'G' AND k = {k}")
            time.sleep(0.05 * k)
            (inserted_at, new), (deleted_at, old) = write(a, f"INSERT INTO items VALUES ('G', {100 + k})"), deletion.result()
            wrong += inserted_at > deleted_at and new <= old
    except psycopg2.Error as error:
        not_staged(f"a statement was refused: {error}")
verdict(wrong > 0, f"{wrong} of 10 new rows got no higher a version than a row that was deleted before them")
