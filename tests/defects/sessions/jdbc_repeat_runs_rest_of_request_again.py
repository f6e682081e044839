"""In JDBC's simple mode, the second statement of a request runs twice, if it trails the first on a connection that has had an id before.

Class: wrong
Promise: docs/request-ids.md: "Nothing that is sent under a used id has any effect."
Cause: only a connection's first query string with an id waited for one behind it.
Right outcome: the repeat is refused, and each statement has run once. The repeat of a single call gets its first answer.
"""

import contextlib
import os
import socket
import time

from defaults import cluster, connect, not_staged, sql, verdict
from pipelines import query

NAMED = "INSERT INTO sold VALUES ('{0}') RETURNING tidemark.request_id('{0}')"


def send(name, *texts):
    """As the driver does, with a stall between the statements. The connection has been used for a single call."""
    connection = connect(sites["A"], sslmode="disable", application_name="PostgreSQL JDBC Driver")
    sql(connection, NAMED.format(name))
    with socket.socket(fileno=os.dup(connection.fileno())) as raw, contextlib.suppress(ConnectionError):
        raw.settimeout(60)
        began = time.monotonic()
        for index, text in enumerate(texts):
            time.sleep(0.03 * index), raw.sendall(query(text))
        len(texts) == 1 or time.monotonic() - began < 0.2 or not_staged("the stall has outlasted the node's wait")
        raw.sendall(b"X\0\0\0\4")
        while raw.recv(4096):
            pass
    return sql(admin, "SELECT count(*) FROM sold WHERE reference = 'rest'")[0][0]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(admin := connect(sites["A"]), "CREATE TABLE sold (reference text)")
    rest = "INSERT INTO sold VALUES ('rest')"
    sql(admin, NAMED.format("request")), sql(admin, rest)
    count = send("warm", NAMED.format("request"), rest)
    send("alone", rest) == count + 1 or not_staged("a statement with no id has not run")
    single = sql(connect(sites["A"], application_name="PostgreSQL JDBC Driver"), NAMED.format("request"))
verdict(count != 1 or single != [("request",)], f"the second statement has run {count} times, and a single repeat got {single}")
