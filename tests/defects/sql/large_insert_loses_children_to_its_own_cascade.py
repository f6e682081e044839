"""A statement that deletes a parent and inserts children answers INSERT 0 500 and keeps 400. With 100 rows, and in PostgreSQL, it gets 23503.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: crates/sql/src/run/references.rs. From 256 notes on, a child whose parent is still there takes no note. The same statement then removes
the parent, and the key's action deletes the new children, or sets them to NULL, where their check should have failed first.
Right outcome: 23503, as for the control of 100 rows. Give the URL of an empty PostgreSQL database as the argument to see that.
"""

import sys

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STATEMENT = (
    "WITH gone AS (DELETE FROM sailings WHERE id = 2) "
    "INSERT INTO bookings SELECT n, CASE WHEN n <= {0} * 0.8 THEN 1 ELSE 2 END FROM generate_series(1, {0}) n"
)


def judge(site):
    a = connect(site)
    sql(a, "CREATE TABLE sailings (id int PRIMARY KEY); INSERT INTO sailings VALUES (1), (2)")
    sql(a, "CREATE TABLE bookings (id int PRIMARY KEY, sailing int REFERENCES sailings ON DELETE CASCADE)")
    if (control := attempt(a, STATEMENT.format(100))) != "23503":
        not_staged(f"the control gave {control}")
    sql(a, "CREATE TABLE legs (id int PRIMARY KEY, code int UNIQUE, next int REFERENCES legs (code) ON UPDATE SET NULL)")
    sql(a, "INSERT INTO legs VALUES (500, 1)")
    statements = {
        "a WITH that deletes": (STATEMENT.format(500), "23503"),
        "a last row that changes the parent": (
            "INSERT INTO legs SELECT n, NULL, CASE WHEN n > 400 THEN 1 ELSE 7 END FROM generate_series(1, 500) n "
            "ON CONFLICT (id) DO UPDATE SET code = 2",
            "23503",
        ),
        "a WITH that deletes another parent": (
            STATEMENT.format(500).replace("id = 2", "id = 3").replace("SELECT n,", "SELECT -n,"),
            500,
        ),
    }
    sql(a, "INSERT INTO legs VALUES (0, 7); INSERT INTO sailings VALUES (3)")
    wrong = [f"{name}: {found}" for name, (text, right) in statements.items() if (found := attempt(a, text)) != right]
    verdict(bool(wrong), "; ".join(wrong) or "all are as in PostgreSQL")


if sys.argv[1:]:
    judge({"dsn": sys.argv[1]})
with cluster("[sites]\nA = 1\n") as (folder, sites):
    judge(sites["A"])
