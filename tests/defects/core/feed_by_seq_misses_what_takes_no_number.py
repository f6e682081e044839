"""A consumer that goes by `seq` is not told of a change of columns, nor of another history that has already passed its number.

Class: wrong
Promise: P30, "never a silent gap".
Cause: a number does not say when or where it was given, so the same call is right for one consumer and wrong for another.
Right outcome: each call gets 22023, or the consumer ends with the table's rows.
"""

from defaults import attempt, cluster, connect, sql, verdict

TABLE = "CREATE TABLE {} (port text, id integer, PRIMARY KEY (port, id))"


def drifts(connection, table):
    """For a consumer that has the row with id 1, from change 1."""
    changes = attempt(connection, f"SELECT new_row FROM tidemark.changes('{table}', 'A', 1, 100)")
    if changes == "22023":
        return False
    return [({"port": "A", "id": 1},), *changes] != sql(connection, f"SELECT row_to_json(t) FROM {table} t ORDER BY id")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, TABLE.format("altered"))
    sql(a, "INSERT INTO altered VALUES ('A', 1)")
    sql(a, "ALTER TABLE altered ADD fee integer DEFAULT 25")
    # This one's consumer has its row from an earlier cluster.
    sql(a, TABLE.format("refilled"))
    sql(a, "INSERT INTO refilled VALUES ('A', 7), ('A', 8)")
    wrong = [table for table in ("altered", "refilled") if drifts(a, table)]
verdict(bool(wrong), f"with no error, the consumer has other rows than these tables: {wrong}")
