"""A repeat gets `55T06`, "Nothing was written. Give each request an id of its own", if its session has `tidemark.busy_columns`
and the first attempt's had not, although the setting is only a hint and the request has committed.

Class: promise
Promise: docs/request-ids.md: "The same request has the same statements, parameters, COPY data, rollbacks to savepoints,
`search_path` and custom settings (those with a dot in their names). Timeouts and other settings may differ".
`tidemark.busy_columns` is no custom setting but Tidemark's own, and like `max_lag` it only says how fresh a read must be. It
belongs to the connection, so a retry on a new one, or at another instance in a rolling release of the application, may well
differ in it.
Cause: crates/executor/src/request_id.rs, `meaningful_settings`, counts every name with a dot that is not on its list of
exceptions.
Right outcome: the repeat gets the first answer, or `55T05`. The control changes `tidemark.max_lag`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

BOOK = "INSERT INTO bookings VALUES ('A', {0}) RETURNING id, tidemark.request_id('r{0}')"


def repeat(k, change):
    """Returns what the repeat gets at a new connection, or None for the first answer."""
    first = sql(connect(sites["A"]), BOOK.format(k))
    sql(again := connect(sites["A"]), change)
    return None if (answer := attempt(again, BOOK.format(k))) == first else answer


with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k)); CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))",
    )
    control, seen = repeat(1, "SET tidemark.max_lag = '5s'"), repeat(2, "SET tidemark.busy_columns = 'sailings.free'")
if control is not None:
    not_staged(f"the control got {control}")
verdict(seen not in (None, "55T05"), f"the repeat got {seen or 'the first answer'}, although it uses no sailing")
