# A second term told of a row that a view hides

Found by an independent test of the clients. `price = 777 AND id <> 1 / zero` failed only if a hidden row had that price.

**Cause.** A value that reads no column was let in, although earlier terms decide whether it is reached.

**Fix.** All conditions enter by `Compiler::admit`. It has such a value computed before any row is read (`Expr::Settle`), and a user's function called only once.
Keeping these values out would have been simpler, but then `id = $1 + 1` reads the whole view.

**Cost.** Such a value fails even if no row would have reached it. So one with a subquery, or with another row's columns, enters only beside a column of a key or an index.
An `IN` that enters is not run from the other side. Not measured.

**Test.** `tests/defects/sql/second_term_tells_of_row_that_view_hides.py`, and `no_error_tells_whether_a_hidden_row_has_a_value` in `engine/planner.rs`.
