"""A subquery's column that is the row of a built-in set function, such as `jsonb_each`, is taken for an outer column of the same name.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: `name_or_row` (crates/sql/src/compile/row_value.rs) asks `gathered_row` only if no scope at all has a column of that name.
Right outcome: the inner column's value, as in the control, where the outer column has another name.
"""

from defaults import attempt, cluster, connect, not_staged, verdict

QUERY = """SELECT (SELECT entry::text FROM (SELECT jsonb_each('{"a": 1}') AS entry) i) FROM (SELECT 7 AS %s) o"""

with cluster("[sites]\nA = 1\n") as (_, sites):
    control, seen = (attempt(connect(sites["A"]), QUERY % name) for name in ("other", "entry"))
if control != [("(a,1)",)]:
    not_staged(f"the control gave {control}")
verdict(seen != control, f"it gave {seen}, and the control {control}")
