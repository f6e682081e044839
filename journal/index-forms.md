# Partial, expression and covering indexes

**The problem.** Partial indexes stopped 9 of 21 open-source applications at their first migration, and `INCLUDE` 3. An index was a
list of column numbers, and six places made entries from it: writes, building, the scan that stands in for an unbuilt part,
mending, and two in DDL. Every holder must find the same entry for a row, for as long as the index exists.

## Where expressions live

| option | why not, or why |
| --- | --- |
| A hidden stored column for each expression | Adding one rewrites the table, which a table that several sites write cannot do. It would also show in feeds and backups. |
| Compile them into each write, like a CHECK | Building, mending and the stand-in scan have no write, so there would be two ways to an entry. |
| **Texts in the index, compiled into a frame of their own** | One function, `index_entry`, serves all six places, and it cannot see the session. |

`columns` and `key` keep their shape: a number from 2^30 on stands for an expression. So seeks, orders and estimates needed only
`key_position` to compare trees. Included columns end the entry's key, so that entries keep one encoding.

**An error is part of the entry.** The first design returned it. But `ON CONFLICT DO NOTHING` must skip a row whose expression
would fail in another index, and a row that a failed part lacks must still be deletable. An entry that carries its error takes the
paths that one which is too long already had.

**Texts that outlive their names.** A validation runs at sites that do not know the statement's renames, and a retired index is kept
up after its column or function has gone. Both remember the names and types that they were written for, and the definitions of their
functions. If those no longer compile, every row fails, and readers under the older schema scan the table.

## An expression that fails on another port's row

PostgreSQL's `CREATE INDEX` fails then, but a plain index here is built after its statement has returned. The first version proved
a rule beforehand, as for a CHECK. That read every row twice, lost the error's code, and could not call users' functions. Now such
an index goes the way of a unique one, with the primary key appended so that no two rows are alike. Its entries are the same, so it is
adopted as built. An index whose texts cannot fail, such as `lower(email)` or `state = 'todo'`, still returns at once.

## Which functions

Nearly all our built-ins were marked immutable, since they compute in UTC. PostgreSQL's list is shorter. A test takes every
function and cast from its catalog and compares the verdicts, over 1,000 in all. It found 14 mistakes in my list. Five came from reusing
the compiler's note that a statement assumes UTC, and six from constants that were folded before the check saw them.

PostgreSQL trusts a user's `IMMUTABLE`. Here a function that read a table would give two holders different entries, so its body is checked.

## When a partial index may be used

Both sides become claims that hold exactly when the expression is true, so NULL needs no rules of its own. Two comparisons with
constants are decided by trying the seven places that a value can have. The statement's filter is kept whole, so a wrong proof
could hide rows but never add any. Choosing a plan by the parameters' values, as PostgreSQL's custom plans do, was left out: plans
are shared between sessions and replayed by the leader.

The random test builds its conditions by changing a word or two in the indexes' own predicates, and runs each under four plans.
It found a planted mistake, `IS DISTINCT FROM` taken for `<>`, within 3 s. Six seeds of 18,000 statements each agreed with PostgreSQL.

## Generated columns

They share the check of immutability, but not the frame. Their values are stored, so only a write computes them, as it does a CHECK.
An UPDATE lists each one that reads an assigned column among its assignments. So keys, indexes, foreign keys and summaries follow
with no code of their own.

A restore could compute the values again. But its tables are made before their functions, and a function may have been replaced since
a row was written. So it loads the saved values into an ordinary column, and makes that generated afterwards.

## Beside PostgreSQL 15

One node and one client, on three cores of a machine with a load of over 100, in a build at `opt-level = 1`. So the times are
rough, and are no claim about a release build. The control is the same run with ordinary indexes. Each cell has our milliseconds, and PostgreSQL's.

| | 1,000 rows | 300,000 rows | the control, 300,000 rows |
| --- | --- | --- | --- |
| Build a partial index of 1% | 586, 9 | 1,660, 36 | 2,240, 91 |
| Build a unique one on `lower(email)` | 40, 11 | 4,189, 196 | 3,698, 131 |
| Build a covering one | 731, 9 | 3,749, 160 | 3,289, 152 |
| The next job | 0.55, 0.08 | 0.64, 0.07 | 0.84, 0.04 |
| A row by `lower(email)` | 0.39, 0.07 | 0.44, 0.07 | 0.26, 0.02 |
| A sum from the index alone | 0.56, 0.08 | 0.94, 0.13 | 0.98, 0.05 |
| Count the partial index's rows | 0.56, 0.09 | 9.4, 2.2 | 242, 25 |
| Insert 10,000 rows under all three | 243, 56 | 476, 106 | 513, 68 |
| The same with a generated column, and no index | 53, 28 | 84, 32 | 73, 18 |

The new forms cost about what ordinary indexes do. The worst ratio is building, in both. It is timed until the index is ready, which
for the small table is probably mostly the wait for the background builder. That has not been looked into, and a booking was not timed.
