"""`restore URL --table` reports success, but in a row of a mebibyte or more a domain's `false` comes back as `true`, and 1250 as
825374000.

Class: wrong
Promise: docs/continuous-backups.md, "Restoring one table": "a new table in the running cluster, with the columns, the primary
key and every owner's rows of that moment".
Cause: `TableParts::of_copy` (crates/sql/src/dump/mod.rs) resolves the columns with an empty `DumpedTypes`, so a domain is
taken for an enum. A long row is sent as binary COPY (`binary::convert`, commands/load/binary.rs), with that value as its text,
and the node reads those bytes as the binary form of the base type. A text of another length than the base type's fails the
command with 08P01 instead.
Right outcome: the new table has the values of the old one.
The control has the same rows in columns of the base types.
"""

import os

from _continuous import is_saved, position, said, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE DOMAIN flag AS boolean; CREATE DOMAIN cents AS integer CHECK (VALUE > 0)")
    for table, flag, cents in [("plain_invoices", "boolean", "integer"), ("invoices", "flag", "cents")]:
        sql(a, f"CREATE TABLE {table} (port text, id integer, paid {flag}, price {cents}, scan bytea, PRIMARY KEY (port, id))")
        a.cursor().execute(
            f"INSERT INTO {table} VALUES ('A', 1, false, 1250, %s), ('A', 2, false, 1250, 'small')", (os.urandom(600_000),)
        )
    at = position(a)
    if not is_saved(url, at):
        not_staged("the rows were never saved")

    def before_and_after(table):
        done = tidemark(folder, "restore", url, "--until", at, "--table", table, "--as", f"{table}_then")
        rows = [attempt(a, f"SELECT id, paid, price, md5(scan) FROM {name} ORDER BY id") for name in (table, f"{table}_then")]
        return done, *rows

    done, old, new = before_and_after("plain_invoices")
    if done.returncode or old != new:
        not_staged(f"the control has {new}: {said(done)}")
    done, old, new = before_and_after("invoices")

    def shown(rows):
        return rows if isinstance(rows, str) else [row[:3] for row in rows]

    verdict(
        old != new, f"the table had {shown(old)}, and the restored one has {shown(new)}; restore exited with {done.returncode}"
    )
