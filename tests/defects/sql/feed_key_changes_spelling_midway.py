"""The feed gives one row's insert and delete different `key`s, with no 55T04, so a consumer that goes by `key` keeps a deleted row.

Class: wrong
Promise: docs/change-feed.md: a cursor gives every later change or 55T04, and `key` is the row's primary key.
Cause: crates/sql/src/run/feed.rs, `change_row`, spells a key by today's format and today's type of the column.
Right outcome: equal keys, or 55T04. The control has no step between the two reads.
With no argument the step widens numeric(6,2) to numeric. With TIDEMARK=the earlier program and this one as the argument, it is the upgrade.
"""

import subprocess
import sys

from defaults import attempt, cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):

    def keys(table, of, value, step):
        a = connect(sites["A"])
        sql(a, f"CREATE TABLE {table} (port text, k {of}, PRIMARY KEY (port, k))")
        [(cursor,)] = sql(a, f"SELECT tidemark.feed_cursor('{table}', 'A')")
        read = f"SELECT key::text, cursor FROM tidemark.changes('{table}', 'A', '{{}}'::text, 100)"
        sql(a, f"INSERT INTO {table} VALUES ('A', '{value}')")
        [(inserted, cursor)] = sql(a, read.format(cursor))
        step()
        a = connect(sites["A"])
        sql(a, f"DELETE FROM {table}")
        later = attempt(a, read.format(cursor))
        return {inserted} if later == "55T04" else {inserted, later[0][0]}

    def upgrade():
        tidemark(folder, "fault", "kill", "A-1", check=True)
        subprocess.run([sys.argv[1], "fault", "start", "A-1", "--dir", folder], check=True, capture_output=True)
        seconds_until_write(sites["A"], "DELETE FROM control", 30)
        subprocess.run([sys.argv[1], "upgrade", "--dir", folder], check=True, capture_output=True)

    def widen():
        sql(connect(sites["A"]), "ALTER TABLE boxes ALTER k TYPE numeric")

    of, value, step = ("char(4)", "DRY", upgrade) if sys.argv[1:] else ("numeric(6,2)", "1.5", widen)
    if len(control := keys("control", of, value, lambda: None)) != 1:
        not_staged(control)
    seen = keys("boxes", of, value, step)
verdict(len(seen) != 1, f"the keys of one row's insert and delete: {sorted(seen)}")
