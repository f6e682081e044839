"""A name that means both a subquery's row of `jsonb_each_text` and a column or a variable is answered, where PostgreSQL gives `42702`.
And `to_jsonb(e)` takes an inner table `e` before such an outer row, although a column comes first.

Class: wrong
Promise: docs/sql.md: what is accepted acts as in PostgreSQL.
Cause: `gathered_row` (crates/sql/src/compile/sets.rs) is asked apart from `name`, and so takes no part in its checks of ambiguity.
Right outcome: PostgreSQL's answers, as in the control, where `e` is a plain column.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def answers(value):
    rows = f"(SELECT {value} e) q"
    body = f"BEGIN RETURN (SELECT e::text FROM {rows}); END"
    sql(session, f"CREATE OR REPLACE FUNCTION pick(e text) RETURNS text LANGUAGE plpgsql AS $${body}$$")
    queries = ["SELECT pick('x')", f"SELECT e::text FROM notes, {rows}", f"SELECT (SELECT to_jsonb(e) FROM berths e) FROM {rows}"]
    return [attempt(session, query) for query in queries]


with cluster("[sites]\nA = 1\n") as (_, sites):
    session = connect(sites["A"])
    sql(session, "CREATE TABLE notes (id int PRIMARY KEY, e text); CREATE TABLE berths (id int PRIMARY KEY)")
    sql(session, "INSERT INTO notes VALUES (1, 'out'); INSERT INTO berths VALUES (1)")
    seen, control = answers("""jsonb_each_text('{"a": 1}')"""), answers("7")
if control != ["42702", "42702", [(7,)]]:
    not_staged(f"the control gave {control}")
verdict(seen != ["42702", "42702", [({"key": "a", "value": "1"},)]], f"the answers were {seen}")
