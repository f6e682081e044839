"""A new foreign key from a `date` or `timestamp` to a `timestamptz` is proved in UTC if its table is large, whatever the session's zone.
So it is called valid over a row that the key itself refuses in that session, and is refused for a row that it accepts.

Class: wrong
Promise: docs/migrations.md, "A new key is checked against the existing rows". PostgreSQL, the key in force and the proof on a small table
all compare in the session's zone.
Cause: `stepwise::prove` (crates/sql/src/ddl/stepwise.rs) makes the key's rule with `RowRule::new`, which has no `time_zone`, and
`try_older_rows` and `has_tried_parent` (crates/sql/src/run/rule.rs) cast the child's values outside `zone.apply`.
Right outcome: the large table gets the same two answers as the small one, which is the control.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def add_keys(table, rows):
    sql(connection, f"CREATE TABLE {table} (id int PRIMARY KEY, good timestamp, bad timestamp)")
    sql(connection, f"INSERT INTO {table} SELECT g FROM generate_series(1, {rows}) g")
    sql(connection, f"INSERT INTO {table} VALUES ({rows + 1}, '2027-01-01 09:00', '2027-01-01 00:00')")
    answers = [
        attempt(connection, f"ALTER TABLE {table} ADD FOREIGN KEY ({column}) REFERENCES tides") for column in ("good", "bad")
    ]
    return ["made" if answer == -1 else answer for answer in answers]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"], options="-c TimeZone=Asia/Tokyo")
    sql(connection, "CREATE TABLE tides (at timestamptz PRIMARY KEY); INSERT INTO tides VALUES ('2027-01-01 09:00')")
    small, large = add_keys("small", 10), add_keys("large", 100_000)
if small != ["made", "23503"]:
    not_staged(f"the control got {small}")
verdict(
    large != small, f"a key whose rows all have parents, and one with an orphan, got {large} on 100,000 rows, and {small} on 10"
)
