"""Statements that succeed with other rows or effects than in PostgreSQL 15, or that fail with another code than 0A000 although they are right.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15. Whatever is not supported gets 0A000."
Right outcome: PostgreSQL's answer, or 0A000. Give the URL of an empty PostgreSQL database as the argument, for the control.
"""

import os
import sys

from defaults import attempt, cluster, connect, verdict

CASES = {
    "a view of whole rows lacks an added column": (
        [
            "CREATE VIEW t AS SELECT 1 AS a; CREATE VIEW v AS SELECT row_to_json(t) FROM t",
            "CREATE OR REPLACE VIEW t AS SELECT 1 AS a, 7 AS b",
        ],
        "SELECT * FROM v",
        [({"a": 1, "b": 7},)],
    ),
    "a partly NULL key passes MATCH FULL": (
        [
            "CREATE TABLE p (a int, b int, PRIMARY KEY (a, b)); CREATE TABLE c (a int, b int, n int); INSERT INTO c VALUES (1, NULL, 0)",
            "ALTER TABLE c ADD FOREIGN KEY (a, b) REFERENCES p MATCH FULL NOT VALID",
        ],
        "UPDATE c SET n = 1",
        "23503",
    ),
    "a dropped column can be written": (
        ["CREATE TABLE d (a int, b int); INSERT INTO d VALUES (1, 2)", "ALTER TABLE d DROP b"],
        'UPDATE d SET "........pg.dropped.2........" = 3',
        "42703",
    ),
    "a dropped column can be read": ([], 'SELECT "........pg.dropped.2........" FROM d', "42703"),
    "a column may be renamed to ctid": ([], "ALTER TABLE d RENAME a TO ctid", "42701"),
    "a view's star takes in an added column": (
        [
            "CREATE VIEW s AS SELECT to_json(u) FROM (SELECT * FROM t) u",
            "CREATE OR REPLACE VIEW t AS SELECT 1 AS a, 7 AS b, 8 AS c",
        ],
        "SELECT * FROM s",
        [({"a": 1, "b": 7},)],
    ),
    "a column may be called xmin, so its dump cannot be loaded": ([], "CREATE TABLE yard (xmin int, xmax int)", "42701"),
    "json_agg in a window ignores the login's zone": (
        [],
        "SELECT json_agg(z) OVER () FROM (VALUES (timestamptz '2027-03-01 20:00+00')) t (z)",
        [(["2027-03-02T04:00:00+08:00"],)],
    ),
    "GROUP BY the left side of USING": (
        ["CREATE TABLE l (k int); CREATE TABLE r (k bigint); INSERT INTO l VALUES (2), (1), (2); INSERT INTO r VALUES (1), (3)"],
        "SELECT k, count(*) FROM l LEFT JOIN r USING (k) GROUP BY l.k ORDER BY 1",
        [(1, 1), (2, 2)],
    ),
    "GROUP BY one side of a full join": ([], "SELECT k FROM l FULL JOIN r USING (k) GROUP BY l.k", "42803"),
    "GROUP BY both sides of a full join": (
        [],
        "SELECT k FROM l FULL JOIN r USING (k) GROUP BY l.k, r.k ORDER BY 1",
        [(1,), (2,), (3,)],
    ),
    "RESET ROLE": ([], "RESET ROLE", -1),
    "RESET SESSION AUTHORIZATION": ([], "RESET SESSION AUTHORIZATION", -1),
}


def judge(site):
    os.environ["PGTZ"] = "Asia/Singapore"
    a, wrong = connect(site), []
    for name, (steps, statement, expected) in CASES.items():
        found = [attempt(a, text) for text in (*steps, statement)]
        if "0A000" not in found and found[-1] != expected:
            wrong.append(f"{name}: {found[-1]}, not {expected}")
    verdict(bool(wrong), "; ".join(wrong) or "all are as in PostgreSQL")


if sys.argv[1:]:
    judge({"dsn": sys.argv[1]})
with cluster("[sites]\nA = 1\n") as (folder, sites):
    judge(sites["A"])
