# A subquery's row of `jsonb_each` was taken for an outer column of the same name

**Found by** an independent test of the fixes to records.

**How it showed.** The query gave the outer column's value.

**Cause.** Such a row is kept as one column for each field, and was looked for only if no scope had a plain column of its name.

**Fix.** `gathered_row` looks first, in the scopes inside the nearest that has such a column.

**Left.** Such a row takes no part in the checks of ambiguity (`row_of_set_function_is_never_ambiguous`). For a PL/pgSQL variable of its name, that came with this fix.

**Cost.** One more pass over the columns for each name, when a statement is compiled.

**Test.** `tests/defects/sql/inner_row_of_set_function_gives_way_to_outer_column.py`.
