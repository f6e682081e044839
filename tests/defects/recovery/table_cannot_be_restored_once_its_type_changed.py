"""`restore URL --table` cannot bring back a table after `DROP SCHEMA ... CASCADE` if it had an enum, and leaves out the rows with
a label that has been renamed since.

Class: promise
Promise: docs/continuous-backups.md: "a new table in the running cluster, with the columns, the primary key and every owner's
rows of that moment. The old table may have been dropped since."
Cause: `table::restore` (commands/backup/continuous/table.rs) makes the new table with the old types' names, and loads its rows
as text, by whatever those names mean today.
Right outcome: the new table has both rows. Its column may be of any type that shows the old labels, or today's.
The control drops only the table.
"""

from _continuous import is_saved, position, said, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

with store() as (_, url), cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    mistakes = {
        "control": "DROP TABLE control.bookings",
        "dropped": "DROP SCHEMA dropped CASCADE",
        "renamed": "ALTER TYPE renamed.stage RENAME VALUE 'held' TO 'reserved'; DELETE FROM renamed.bookings",
    }
    for name in mistakes:
        sql(
            a,
            f"CREATE SCHEMA {name}; CREATE TYPE {name}.stage AS ENUM ('held', 'booked'); CREATE TABLE {name}.bookings (id integer PRIMARY KEY, stage {name}.stage)",
        )
        sql(a, f"INSERT INTO {name}.bookings VALUES (1, 'held'), (2, 'booked')")
    at = position(a)
    if not is_saved(url, at):
        not_staged("the rows were never saved")
    rows, words = {}, {}
    for name, mistake in mistakes.items():
        sql(a, mistake)
        words[name] = said(tidemark(folder, "restore", url, "--until", at, "--table", f"{name}.bookings", "--as", f"{name}_then"))
        rows[name] = attempt(a, f"SELECT id FROM {name}_then ORDER BY id")
    if rows["control"] != [(1,), (2,)]:
        not_staged(words["control"])
    verdict(
        any(it != rows["control"] for it in rows.values()),
        f"the new tables have {rows}; restore said: {words['dropped']} / {words['renamed']}",
    )
