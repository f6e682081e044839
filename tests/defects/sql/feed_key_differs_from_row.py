"""A consumer that follows docs/change-feed.md keeps a deleted row, since the feed's `key` is spelt otherwise than the row's own key.

Class: wrong
Promise: docs/change-feed.md: `key` is "the primary key, as an object by column name", and `new_row` is "the whole row in the same form".
Cause: crates/sql/src/run/feed.rs, `change_row`, makes the key from the stored key's bytes, which lose a char(n)'s padding.
Right outcome: the consumer ends with no row. The control has a varchar key.
"""

from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])

    def kept(table, of, value):
        sql(
            a,
            f"CREATE TABLE {table} (port text, code {of}, PRIMARY KEY (port, code)); INSERT INTO {table} VALUES ('A', '{value}')",
        )
        [(cursor, row)] = sql(a, f"SELECT tidemark.feed_cursor('{table}', 'A'), row_to_json(t) FROM {table} t")
        sql(a, f"DELETE FROM {table}")
        [(key,)] = sql(a, f"SELECT key FROM tidemark.changes('{table}', 'A', '{cursor}'::text, 100)")
        return [] if key == row else [f"{of}: the row is {row}, and the delete's key {key}"]

    if control := kept("control", "varchar(4)", "DRY"):
        not_staged(control)
    wrong = kept("types", "char(4)", "DRY") + kept("lists", "char(4)[]", "{DRY}")
verdict(bool(wrong), "; ".join(wrong) or "the keys are the rows'")
