# `pg_catalog` as real tables

**The problem.** Twelve ORMs, drivers and migration tools were tried as a new user would, and none could create its quick-start's schema.
SQLAlchemy could not even connect. All of them ask the system catalogs, and we had none: psql's `\d` worked because its queries were
[cut into clauses and recognised](roles-and-drivers.md#psqls-d). That cannot be stretched. The eight tools of `tests/tools` sent PostgreSQL
about 150 different queries on the catalogs, some of over 4 KB, and each release of each tool changes some.

## Options

| option | why not |
| --- | --- |
| Recognise more queries | It helps only the tools and the versions that we have seen. |
| Store PostgreSQL's tables, and keep them up in each DDL statement | Every change of the schema would be written twice, and the two could disagree. Old backups have no such rows. |
| Give catalog queries to an embedded engine | It would be a second dialect of SQL, and could not join the catalog with a user's tables. |
| Write `information_schema` as views on `pg_catalog`, as PostgreSQL does | Each use would compile a join of several tables. Both schemas need the same facts, so both are made from one model instead. |

We chose to **compute the rows, and let the ordinary engine query them** (`sql/src/system`). The first time that a statement needs a system table or
function, it reads the whole catalog through its own `Access`. So what it sees is serializable like any read, includes its transaction's own DDL, and needs no
invalidation. A statement that uses none pays for one empty pointer.

The price is that a query on one table's columns costs as much as one on all. There are no indexes on these tables, and joins go through hash tables.

## OIDs

Tools read an OID in one query and use it in the next, perhaps on another node. Tables, indexes, views and sequences have serial numbers, which
give theirs. Constraints, defaults and functions have none. Numbering them by their place in the catalog would renumber them all at each CREATE,
and storing numbers would have changed the format of every entry. So they are hashes of the table's OID and the name, with the next free number on a
collision. Renaming a constraint changes its OID, which PostgreSQL's does not.

## `regclass`

A `regclass` compares as a number and prints as a name, and `value` knows no catalog. Printing happens in the session, after the
transaction has ended, so the name cannot be looked up then. The value therefore carries both, and the compiler puts a lookup after every cast to such a type and every
parameter of one. A table cannot have a column of these types, since the stored name would go stale.

## Settings inside queries

SQLAlchemy has `current_setting($1)` in the middle of a join, and applications read their own settings inside functions. But a statement may run
again, on another node, without its session.

| option | why not |
| --- | --- |
| Send settings only with statements that read them | A function that a prepared statement calls can be replaced by one that does. |
| Send all settings with each transaction | Every booking would carry about 2 KB. |

Each call carries the settings **that differ from their defaults**, which for the load generator's connections is nothing.
`set_config` is still the session's alone: a SELECT of nothing but such calls is run there, and any other use fails when it is reached. If the engine could change
a setting, the session would learn of it only with the answer, after it had already sent the next statements of a pipeline.

## Expressions are shown as written

PostgreSQL keeps a CHECK or a view as a tree, and prints it with every cast: `CHECK ((total >= (0)::numeric))`. We keep the text. A printer that matched would need the
types of the compiled plan and the shape of the source, which no one structure of ours has. The tools that we ran only pass checks on. They do
take defaults apart (`'free'::text`), so a default that is a literal or a keyword is printed in PostgreSQL's form.

## How it was checked

Each tool's script first passed on PostgreSQL 15, with every statement logged. The logged catalog queries were then sent to Tidemark, before the DDL that the
scripts need existed, and the scripts themselves once it did. `tests/sql/catalog.slt` has PostgreSQL's own answers, and `crates/tidemark/tests/tools/psql.rs` compares
psql's output byte for byte. That test passed unchanged when the recogniser was deleted.

Prisma is not among the tools. Its migrations need an engine that its npm package downloads from elsewhere.
