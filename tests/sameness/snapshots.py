"""Every row of a cluster or of a PostgreSQL, to the last drawn value."""

import contextlib
import time
from collections import Counter

from client import Client, Failure
from excuses import PASSING

PATIENCE = 90


def query_of(table, name=None):
    items = ", ".join("md5(bulk)" if column.name == "bulk" else column.name for column in table.columns)
    return f"SELECT ROW({items})::text FROM {name or table.name}"


def patiently(attempt, what):
    """`attempt` gives None once it has succeeded, and until then the reason."""
    deadline = time.monotonic() + PATIENCE
    while reason := attempt():
        if time.monotonic() > deadline:
            raise Failure(f"{what} for {PATIENCE} s: {reason}")
        time.sleep(0.2)


def of_cluster(cluster, sites, tables, names=None):
    """`sites` has the site that writes each owner's rows."""
    rows = {table.name: Counter() for table in tables}
    for owner, site in sites.items():
        with contextlib.closing(Client(cluster.dsn(site))) as client:
            client.must("SET statement_timeout = '100s'", "SET tidemark.max_lag = 0")
            for table in (it for it in tables if owner == "A" or it.has("port")):
                query = query_of(table, names and names[table.name]) + f" WHERE port = '{owner}'" * table.has("port")

                def read(client=client, query=query, table=table):
                    if (answer := client.string([query])[0]).code not in ("", *PASSING):
                        raise Failure(f"the rows cannot be read, {answer}\n{query}")
                    rows[table.name].update(row for (row,) in answer.rows)
                    return answer.code

                patiently(read, f"{table.name} cannot be read")
    return rows


def of_postgres(client, tables):
    return {table.name: Counter(row for (row,) in client.must(query_of(table))) for table in tables}


def compare(way, expected, found):
    for name, rows in found.items():
        if rows != expected[name]:
            lacks, has = list((expected[name] - rows).elements()), list((rows - expected[name]).elements())
            raise Failure(f"{way} gives other rows\n{name} lacks {lacks[:4]}\nand has {has[:4]}")
