"""`DROP ROUTINE` and `ALTER ROUTINE` are answered with the tags of `DROP FUNCTION` and `ALTER FUNCTION`.

Class: promise
Promise: CONTRIBUTING.md: "Whatever SQL is accepted means what it means in PostgreSQL 15."
Cause: `Tag` (crates/sql/src/answer.rs) has no variant for them. Tags are stored with request ids, so new ones need a format.
Right outcome: PostgreSQL's tags.
"""

from defaults import cluster, connect, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    cursor, tags = connect(sites["A"]).cursor(), []
    cursor.execute("CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    for text in "ALTER ROUTINE one() SECURITY DEFINER", "DROP ROUTINE one()":
        cursor.execute(text)
        tags.append(cursor.statusmessage)
verdict(tags != ["ALTER ROUTINE", "DROP ROUTINE"], f"the tags are {tags}")
