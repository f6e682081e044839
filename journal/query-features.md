# Outer joins, windows and WITH

**The problem.** The engine had inner and left joins in a flat list, and WITH only as a macro. ORMs nest a join on the nullable side of
another to load a many-to-many relation. JDBC reads a primary key through `(f(x)).field` and numbers columns with `row_number()`.
Job queues delete and insert in one statement. All of this must run twice with the same answer, since COMMIT replays it, and none of
it may cost a booking anything. A plain query pays one test of `Select::expansion`.

## Joins

Inner joins are still one flat list, whose order the planner chooses. The nullable side of an outer join is one member of that
list, and may be a list itself. A right join is a left join with its sides swapped.

The easy way to nest is to treat the inner join as a subquery. But that is read whole and hashed, so loading one order's tags
would read every tag of every owner, and wait for every port. So a nested join is planned only once its place is known. If the outer
condition lets one of its tables seek, it gets that condition and runs again for each outer row. Otherwise it is hashed.

A `USING` column of a full join belongs to neither side. It is a lateral source of one row, `VALUES (coalesce(a.k, b.k))`, so that
grouping, `*` and further joins need to know nothing of it.

## Conditions outside a subquery

ORMs wrap a query in another to count or page it, and put the condition outside. A subquery is planned as it is compiled, before the outer
`WHERE` is, so it read every owner. Moving compiled terms down would mean planning it again. Instead the outer terms that compare a column with a
fixed value are found in the syntax, and compiled a second time inside (`compile/narrowing.rs`). They stay outside too, so missing one costs only time.

## Correlated subqueries

Tools ask the catalog for each column's default or collation in a subquery. A system table has no key to seek by, so that was quadratic.

| option | why not |
| --- | --- |
| Turn such subqueries into joins | It needs a rule for each form, and each must keep the error for a second row. |
| Give system tables keys | It does nothing for named queries, views or VALUES. |
| Keep a join's hash table between runs | It would live in the machine, and nobody would know when a function's statement has finished with it. |

We keep the rows in a slot, sorted by the columns that the subquery equates with outer ones (`run/lookup.rs`). That happens on the second
reading, so a subquery that runs once still stops early. The condition is tested as before, so the lookup can only save time. If it fails
for any reason, a lack of memory included, the source is simply read again.

## WITH

A named query is still compiled anew for each use, because that reads no more than each use wants. If that turns out to be volatile, or it
writes, the one plan is shared and its rows go to a slot. Slots belong to one call of a function, so recursion needs no care, and large
values in them are already counted.

Writes in WITH reuse the snapshot that statements with writing functions keep. They go row by row, and pass over a row that the snapshot
hides. Without that, two parts would each remove the same old index entries, and leave the first one's new entries behind.

## What PostgreSQL's regression queries showed

We sent 13,973 statements from 54 files of PostgreSQL 15's `src/test/regress/sql` to both, and compared rows. They found three wrong answers
that neither our scripts nor the random test had reached. All are now refused:

- With ORDER BY, PostgreSQL expands a set in the select list after `DISTINCT ON`, unless the set is among the keys. We expanded it before.
- `ARRAY[['a'], ['b']]::text[]` cast each inner array to text.
- With an infinite offset in a `RANGE` frame, the edge for an infinite key was NaN.

They also showed that a recursive step may use one of its own named queries twice, which inlining had turned into two references. And
`GROUP BY lower(t.c)` did not cover `lower(c)`, because expressions were compared as they were written.

The comparison is rough, since what we refuse to create is missing for the statements after it, and we read the differences only for the files about queries.
Of those that PostgreSQL ran, about 6,000 had the same outcome, 290 gave other rows, mostly after such a refusal, and 2,900 got `0A000`. About 2,200 got another error, mostly for a missing table, type or function.
Some of those functions are PostgreSQL's own, such as `int4range`, and should get `0A000`.

## NOWAIT and SKIP LOCKED

No row is ever locked here. `FOR UPDATE` waits in a queue, and the replay at COMMIT decides. To skip rows, a statement would have to learn
from the leader who is queued for them, and its replay would have to be told which it had skipped. That is not built. At first the words were accepted and ignored, since
waiting gives a short transaction the next free job just the same. But that was a silent difference from PostgreSQL, so they now get `0A000`.

## Left as it is

- A sliding frame adds up all its rows again for each row. That is quadratic for `CURRENT ROW AND UNBOUNDED FOLLOWING`, but it can be interrupted.
- `SET (a, b) = (SELECT ...)` runs its subquery once for each column, and refuses a volatile one.
- No value can hold a row. Comparisons, `count(DISTINCT (a, b))` and fields of calls are taken apart when they are compiled.
