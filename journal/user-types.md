# Enums, domains and composite types

**Problem.** Of 21 open-source applications, six stopped at an enum and three at a row as a value. Every part of the engine took a
`Type` to be a small `Copy` value that needs no catalog, and every stored value to decode without its type.

## What a row stores for a label

| option | why not |
| --- | --- |
| The text | Order needs the catalog in each comparison, and a rename must rewrite rows at every port. |
| Its place in the list | `ADD VALUE ... BEFORE` would change keys at every port. |
| A rank, also in memory | Each way out (text, JSON, errors, the feed) must look the label up, and one that is missed prints a number. |
| **A rank on disk, rank and name in memory** | Chosen. Only two places decode a table's row, and both now revive it. |

Ranks are 2^44 apart. A label that is put between two takes a rank 2^35 from the neighbour that it does *not* name, since migrations
tend to name the same one again (`BEFORE 'other'`). That allows about 500 of those, and 35 of the opposite pattern. PostgreSQL
renumbers when its floats run out; here that would be a rewrite at every port, so the next gets `54000`.

## Where a definition lives

Making `Type` own its definition would have taken `Copy` from some thousand uses. Definitions are interned for the life of the process
instead, bounded at 1 GiB. What is stored or sent is only an outline, which the catalog fills in at each read. The other way was to
rewrite every table, view and function at `ALTER TYPE`; it would have missed prepared statements. For the same reason a session does
not read a parameter of a user's type. It passes the text or the bytes on, and the engine reads them by the plan that runs.

## A domain is a modifier

As a `Type`, a domain would have met every test such as `of == Type::Text` in the planner and the functions, and one that was missed
would lose an index or give an error. Modifiers already travel with columns, variables and casts, and are applied in just the places
where PostgreSQL checks a domain. The price is that a domain cannot tell overloads apart.

## Row variables

A `%ROWTYPE` variable was one slot for each field, so it could not be NULL or be passed. It is now one value, and a function that
returns a table's rows gives such values, which `FROM` takes apart. That deleted the second path for such functions.

## Wrong guesses

- I took a rename of a label to reach defaults, since their texts are watched. But a default was compiled without its column's
  type, so a bare `'held'` was no label, and after two renames it silently meant another. The first comparison with PostgreSQL showed it.
- A SQL function's `FOUND` and its row count shared an unused slot. Once I read the first, every row-valued result was NULL.
