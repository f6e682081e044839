"""A function that takes a built-in's name changes what an indexed function gives in a scan, but not in the index.

Class: wrong
Right outcome: whichever comes second is refused, and another name is still free.
"""

from defaults import attempt, cluster, connect, sql, verdict

RIVAL = "CREATE FUNCTION {}(varchar) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'"
INDEX = "CREATE INDEX by_norm ON t (norm(s))"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE t (id int PRIMARY KEY, s text); CREATE SCHEMA other")
    sql(connection, "CREATE FUNCTION norm(s text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT LENGTH(s::varchar)'")
    for statement in INDEX, RIVAL.format("upper"):
        sql(connection, statement)
    codes = [attempt(connection, it) for it in (RIVAL.format("length"), RIVAL.format("other.length"))]
    sql(connection, "DROP INDEX by_norm"), attempt(connection, RIVAL.format("length"))
    codes.append(attempt(connection, INDEX))
verdict(codes != ["0A000"] * 3, f"a new function, one in another schema and a later index get {codes}")
