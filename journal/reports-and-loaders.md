# Reports and loaders

**The problem.** dbt, Oscar and n8n stopped at `CREATE TABLE AS`, a materialized view, a name with its database and an extension. A report across ports had no `ROLLUP` and no
percentiles. The aim was to add each without a new kind of thing for the planner, the scope, backups or the core to know.

## Grouping sets

| option | why not, or why |
| --- | --- |
| A `UNION ALL` of one query for each set | It reads the rows once for each, and runs a volatile source several times. |
| A join with a list of the sets' numbers | The planner would be right by construction, but an empty set has a row even if there is no input. |
| One more key, the set's number, and `CASE` around each key that some set lacks | Chosen. Spilling, `DISTINCT` and `FILTER` work unchanged. |

The planner assumes that a key has the same value before and after grouping. Three rewrites rest on that, and are off for sets: moving `HAVING` to `WHERE`, pushing an outer
condition below the grouping, and stopping at a leading key. The scope needed only to know that an empty set gives a row. It sees the `CASE`, and so takes
`HAVING port = 'X'` to name any owner, which refuses rather than answers short.

The random test found one difference. In `SELECT id, id ... GROUP BY CUBE (1, 2)` PostgreSQL has two keys, and we had one. That is now refused.

## Percentiles

The fraction is computed once for a group, from its keys. As one more argument of each row it would be wrong under `ROLLUP`, and unchecked for an empty group. So an aggregate
gathers the sorted values, and an ordinary expression picks from them. The price is that a group's values must fit in memory.

## MERGE

Rewriting it as an UPDATE, a DELETE and an INSERT in one `WITH` would run its source three times and change the order of its effects. It is instead one join, with an
ordinary compiled write for each clause, under the snapshot that row-by-row writes already had.

## Tables from queries

`CREATE TABLE` followed by `INSERT ... SELECT` is wrong if the new table hides one that the query names, further along the search path. So the query is compiled and run first.
That also gave parameters and a `WITH` that writes.

`SELECT INTO` was built and taken out again. Sessions and the audit log know DDL by its first word, so it would have changed the schema unlogged.

## Materialized views

| option | why not, or why |
| --- | --- |
| A table that keeps its query's text | Renames, drops and changes of type would each need a second kind of dependent. |
| A table and a view under one name | Chosen. Seven places had to learn which of the two they mean. |
| Refresh by new storage, as `TRUNCATE` does | It is DDL, so one port that is away would stop every refresh. |
| Refresh by DELETE and INSERT | Chosen. It costs a deletion for each old row. |

## LOCK TABLE

Ignoring it breaks migrations, which use it as a mutex. Making every write wait for it would put a read of the lock into every booking. It is an advisory lock with a mode, so
those that lock exclude each other and nobody else pays. Shared and exclusive keys cannot stand for the modes: `SHARE` and `ROW EXCLUSIVE` exclude each other and not themselves.

## Extensions

`uuid-ossp` is ten SQL functions that carry its name, so defaults, grants and `DROP ... CASCADE` treat them as any others.

## Temporary tables

| option | why not, or why |
| --- | --- |
| Ordinary tables in a hidden schema | Each would need an administrator and every site. |
| Rows that the session keeps, and sends with each program | Nothing to clean up, but every write would carry all of them to the leader, so a loader is quadratic. |
| Tables with serials that the site gives out | The core keeps state for each fragment, and backups and retirements would meet tables with no name. |
| The executor's guard puts their catalog entries and rows behind a prefix, in one private fragment | Chosen. The core sees no new table. |

I first expected to need a lease and a sweeper. Advisory locks have both, so the prefix is the key of a lock that the session holds. A disconnection, `DISCARD ALL` and a dead
node then need no code of their own, and a session whose rows were swept cannot commit. The price is a commit every two seconds while a session has a room.

A role with limited rights gets none: its table could stand in for one that a definer function names.

## What is left

**Airflow's first `db migrate` gets `40001`.** One block asks the catalog whether a table exists, is told no, and later reads that table, which another connection has made meanwhile.
No serial order has both answers. PostgreSQL allows it because its catalog is outside the serial order, so passing needs that same exception in the promise, which [a session can now ask for](outdated-lookups.md).
