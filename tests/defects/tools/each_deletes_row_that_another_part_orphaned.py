"""`tidemark each "DELETE ... WHERE parent IS NULL"` deletes a row that had a parent, since another site's part has set that to NULL.

Class: loss
Promise: docs/scope.md: "a statement whose parts could bear on each other gets 0A000"; it may not read at all a table that the action of a key which can
cross owners writes.
Cause: crates/sql/src/run/parts.rs:53 leaves out the written table's own scan (`!reach.is_written`), even if the action crosses owners into that table.
Right outcome: the child stays, as in PostgreSQL, or 0A000. A's part fails at first, so that it surely comes second. In the control the child is B's.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[groups]\nG = ["A", "B"]\n[copies.legs]\nA = ["B"]\nB = ["A"]\n'
DELETE = "DELETE FROM legs WHERE parent IS NULL"


def left(owner):
    with cluster(TOML) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        columns = "id serial PRIMARY KEY, port text, parent int REFERENCES legs ON DELETE SET NULL, UNIQUE (port, id)"
        sql(a, f"CREATE TABLE legs ({columns}) WITH (tidemark.owner_column = 'port')")
        sql(
            a, "CREATE TABLE holds (port text, id int, PRIMARY KEY (port, id), FOREIGN KEY (port, id) REFERENCES legs (port, id))"
        )
        sql(a, "INSERT INTO legs (port) VALUES ('A'); INSERT INTO holds SELECT port, id FROM legs WHERE port = 'A'")
        sql(
            b,
            f"INSERT INTO legs (port) VALUES ('B'); INSERT INTO legs (port, parent) SELECT '{owner}', id FROM legs WHERE port = 'B'",
        )
        first = tidemark(folder, "each", DELETE).stdout
        if "0A000" in first:
            verdict(False, "it was refused")
        sql(a, "DELETE FROM holds WHERE port = 'A'")
        tidemark(folder, "each", DELETE, "--resume", first.split()[1], check=True)
        return sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT port FROM legs")


if (control := left("B")) != [("B",)]:
    not_staged(f"the control left {control}")
verdict((rows := left("G")) != [("G",)], f"the rows left are {rows}, and one statement leaves the group's child")
