"""A statement that a driver has prepared keeps the moments of its literals after `SET TIME ZONE`, and never fails for good.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Right outcome: the literal keeps its moment. If the same words are also a plain string, one call gets `0A000` and the next works.
"""

import psycopg
from defaults import cluster, verdict

SINGAPORE, UTC = 1798732800, 1798761600
EPOCH = "SELECT extract(epoch FROM timestamptz '2027-01-01')::bigint"
QUERIES = {
    EPOCH: [SINGAPORE] * 3,
    "SELECT extract(epoch FROM ('{2027-01-01}'::timestamptz[])[1])::bigint": [SINGAPORE] * 3,
    f"{EPOCH} WHERE length('2027-01-01') = 10": [SINGAPORE, "0A000", UTC],
    "SELECT extract(epoch FROM date '2027-01-01'::timestamptz)::bigint": [SINGAPORE, UTC, UTC],
}


def answers(query):
    connection, seen = psycopg.connect(sites["A"]["dsn"], autocommit=True), []
    for zone in "Asia/Singapore", "UTC", "UTC":
        connection.execute(f"SET TIME ZONE '{zone}'")
        try:
            seen.append(connection.execute(query, prepare=True).fetchone()[0])
        except psycopg.Error as error:
            seen.append(error.sqlstate)
    return seen


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    wrong = {query: seen for query, expected in QUERIES.items() if (seen := answers(query)) != expected}
verdict(bool(wrong), f"other answers than those listed: {wrong}")
