"""After RENAME VALUE, a consumer of the feed keeps a deleted row for good, since the key has another spelling and its cursor still holds.

Class: wrong
Promise: docs/change-feed.md: a consumer that follows the four steps "gets every change after it, or 55T04". A renamed column ends the
cursors for this reason, and so does a key that "has another spelling". The page does not mention types. docs/types.md says only that the
feed shows a label as it is called when it is read, which tells a consumer of no rename.
Cause: ALTER TYPE ... RENAME VALUE and RENAME ATTRIBUTE leave Table::history_start alone, so crates/sql/src/feed_cursor.rs, History::of,
gives the same history. crates/sql/src/run/feed.rs, change_row, then spells keys and rows with the new names.
Right outcome: the consumer gets 55T04 and reads the table afresh, or else ends with the table's rows.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def follow(a, name, label):
    """The consumer's rows and the table's."""
    sql(
        a,
        f"CREATE TYPE {name}_stage AS ENUM ('held', 'booked'); CREATE TABLE {name} (stage {name}_stage PRIMARY KEY, fee integer)",
    )
    sql(a, f"INSERT INTO {name} VALUES ('held', 10), ('booked', 20)")
    start = sql(a, f"SELECT tidemark.feed_cursor('{name}', 'A'), stage, fee FROM {name}")
    rows = {stage: fee for _, stage, fee in start}
    if label != "held":
        sql(a, f"ALTER TYPE {name}_stage RENAME VALUE 'held' TO '{label}'")
    sql(a, f"DELETE FROM {name} WHERE stage = '{label}'")
    changes = attempt(a, f"SELECT key, new_row FROM tidemark.changes('{name}', 'A', '{start[0][0]}', 100)")
    table = dict(sql(a, f"SELECT stage, fee FROM {name}"))
    if changes == "55T04":
        return table, table
    for key, row in changes:
        rows.pop(key["stage"], None)
        rows.update({row["stage"]: row["fee"]} if row else {})
    return rows, table


with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    control, (rows, table) = follow(a, "calm", "held"), follow(a, "renamed", "reserved")
if control[0] != control[1]:
    not_staged(f"with no rename, the consumer and the table have {control}")
verdict(rows != table, f"the consumer has {rows}, and the table {table}")
