# A whole row as JSON could be NULL wrongly, or have other keys

**How it showed.** In `UPDATE t SET doc = to_json(s) FROM a LEFT JOIN (SELECT ...) s ...`, a row of `s` that held only NULLs was written as NULL, or a missing row as an object of NULLs.
The same held for RETURNING, for `DELETE ... USING`, and for `(SELECT to_json(s))` beside a window function. And with `FROM t AS s (a, b)`, `to_json(s)` had the keys `a` and `b`, where PostgreSQL 15 keeps the table's.

**Cause.** A slot of its own says whether an outer join has found such a row. It was not among the slots that those statements keep with each row, so the last row's value served for all. The aliases simply replaced the names.

**Fix.** `joined_write` keeps that slot, and `row_as_json` records its use, as of a column (both in `crates/sql/src/compile`). The names that aliases hide are remembered for a table, a view, and a function that returns a table's rows.

**Test.** The table `kept` in `tests/sql/outer_joins.slt`, and `json_calls` in `tests/sql/json.slt`.

**Cost.** A view that makes JSON of such an aliased row now gives PostgreSQL's keys.
