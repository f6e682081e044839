"""A request is repeated, byte for byte and under its id, after a migration. It must get its first answer and position (P74).

The parameters have no type, as most drivers send them. `55T06` and ordinary errors mean "no effect", so the client books again.
"""
from common import *
from pq import Connection, Error

CHANGES = ["SELECT 1", "ALTER TABLE t{n} ALTER code TYPE int USING code::int", "ALTER TABLE t{n} ALTER n TYPE bigint", "ALTER TABLE t{n} ALTER code TYPE varchar(20)",
           "ALTER TABLE t{n} RENAME code TO label", "ALTER TABLE t{n} RENAME TO u{n}", "ALTER TABLE t{n} ADD more int"]
with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    wrong, n = [], 0
    for change in CHANGES:
        for text, parameters in ("INSERT INTO t{n} (k, code, n) VALUES ($1, $2, $3) RETURNING *", ["1", "007", "5"]), ("INSERT INTO t{n} (k, code, n) VALUES (1, '007', 5) RETURNING *", None):
            n += 1
            def send():
                connection = Connection(sites["A"]["dsn"])
                connection.request_id = f"r{n}"
                try:
                    return connection.run(text.format(n=n), parameters)[0][2], connection.rows("SHOW tidemark.position")
                except Error as error:
                    return error.code
            sql(connect(sites["A"]), f"CREATE TABLE t{n} (k int PRIMARY KEY, code text, n int)")
            first = send()
            sql(connect(sites["A"]), change.format(n=n))
            if (again := send()) != first:
                wrong.append(f"{change.format(n=n)}, {'parameters' if parameters else 'literals'}: {again}")
verdict(wrong, "\n".join(wrong) or "every repeat got its first answer")
