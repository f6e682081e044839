"""`CREATE OR REPLACE FUNCTION f(teu)` overwrites `f(int)`, and `DROP FUNCTION IF EXISTS g(teu)` drops `g(int)`, with no error,
where `teu` is a domain over `int`.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15 ... Whatever is not
supported gets SQLSTATE `0A000`". PostgreSQL 15 leaves the functions on `int` alone in all three cases. docs/types.md only
remarks that "`f(teu)` and `f(int)` are the same one".
Cause: crates/sql/src/ddl/function.rs, `create` and `find`, match a signature by its base types, and never compare the declared
domains.
Right outcome: the functions on `int` keep their bodies and their grants. The statements on `teu` may succeed or be refused.
The control does the same with functions on `bigint`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def harm(other, f, g, h):
    for name in f, g:
        sql(a, f"CREATE FUNCTION {name}(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$")
    sql(
        a,
        f"CREATE FUNCTION {h}(int) RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT 'int'$$; REVOKE ALL ON FUNCTION {h}(int) FROM PUBLIC",
    )
    attempt(a, f"CREATE OR REPLACE FUNCTION {f}({other}) RETURNS text LANGUAGE sql AS $$SELECT '{other}'$$")
    attempt(a, f"DROP FUNCTION IF EXISTS {g}({other})")
    attempt(a, f"GRANT EXECUTE ON FUNCTION {h}({other}) TO desk")
    desk = connect(sites["A"], user="desk", password="a long secret")
    return attempt(a, f"SELECT {f}(1)"), attempt(a, f"SELECT {g}(1)"), attempt(desk, f"SELECT {h}(1)")


RIGHT = [("int",)], [("int",)], "42501"
with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE DOMAIN teu AS int CHECK (VALUE > 0); CREATE USER desk PASSWORD 'a long secret'")
    control, seen = harm("bigint", "f0", "g0", "h0"), harm("teu", "f", "g", "h")
if control != RIGHT:
    not_staged(f"the control has {control}")
verdict(
    seen != RIGHT,
    "f(1) gives {} after the replacing of f(teu), g(1) gives {} after the drop of g(teu), and h(1) gives {} to a role that was granted h(teu)".format(
        *seen
    ),
)
