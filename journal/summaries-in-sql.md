# How much of a row a query needs

A booking can be local only if it asks a partner's row for no more than `free > 0`. The core hands the executor only the summary that
it asked for, so asking for too little gives a wrong answer, and asking for too much only a wait.

The obvious way is to walk the finished plan and classify each use of a column. But the planner copies terms into seeks, joins and
subqueries, and every kind of node that is added later would have to be taught to the walk. Forgetting one would be silent. So we count
instead. The compiler already records every reference to a column. It now also records each comparison that a reference is an operand of,
and a column is clamped only if the counts agree. A use that nobody thought of makes the column whole.

The other operand may be anything that is fixed while the query runs, which is whatever is in a slot that was allocated before the query:
a parameter, a variable or an outer query's column. It is computed when the scan starts. A summary of constants is part of the plan.

`summarize` writes dropped columns as NULL, but must not pad a short row: a column that was added later is absent from older rows, and reads
as its default, which NULL would hide.

The engine's tests give every query only what it asked for, even of the site's own rows. So all of `tests/sql` and the random statements
check the summaries against PostgreSQL's answers.

Not done: `IN` lists, columns compared with another table of the same join, and the other tables of `UPDATE ... FROM`. They read whole
columns or rows.
