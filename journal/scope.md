# Whose rows a statement means

## The problem

A statement that named no owner meant the rows held at its site. Three scripts showed what that costs, with no fault and the default settings:
[a migration destroyed another port's values](bugs/backfill_then_drop_loses_other_ports_values.md),
[a sale ignored a closure that was not copied](bugs/unheld_rows_count_as_absent.md), and [two sites gave out one lock](bugs/advisory_lock_is_held_at_two_sites.md).
In the second, the refusal came from the store, so the plan decided whether there was one. A planner that weighs costs would have made that change from day to day.

[The manual](../docs/scope.md) has the rule. This page is about how it is enforced.

## Options

| option | why not, or why |
| --- | --- |
| Refuse in the scan, when its probe names no owner. | A few lines, and never wrong under `'all'`. But the plan still decides: a join is refused in one order and not in the other, and a LIMIT that stops early escapes. Under `'own'` and `'held'`, an owner that is named outside a view is still silently absent. |
| Push more conditions down in the planner. | The same dependence, and each new rewrite would be a matter of correctness. |
| Derive owners from constants and parameters only. | Independent of the plan. But it refuses `JOIN berth_plans p ON p.port = c.destination` even when every destination is copied, which is the natural query here. |
| Force the table whose owner other rows name to be joined last. | It constrains every later planner, and slows sites that hold everything. |
| **Derive a test of the owner from the statement as written, and let it query the rows that name owners.** | Chosen. It costs about 1,900 lines, and a second reading of the naming rows where some owner is lacking. |

Only the last was built.

## How it works

Each query leaves an outline before the planner sees it. For each use of a table, the compiler gathers what must be true for one of its rows to matter: the terms of its own
query and of those around it, what the outputs of views stand for, and the rows that are joined to it. A term from beyond a LIMIT, or from beyond an outer join whose NULLs it
does not reject, may name an owner but rules none out.

At the statement's start each owner is *ruled out*, *unnamed* or *named*. The scope decides about the unnamed. If any that is left is not held, the statement is refused. Scans then skip
what was ruled out, so no plan can stumble on an owner that does not matter. A scan for which nothing was settled tries every owner, so a path that we forgot ends in a refusal.

`tidemark each` is one more fact: the written row's owner is in this site's share. That is why `INSERT INTO new SELECT * FROM old` passes under `'all'`.

## Cost

One PL/pgSQL loop of 3,000 statements at CNSHA on the freight graph (17 owners), dev profile, best of 60, on a machine that was busy with builds. Differences of a few tenths are noise.

| statement | d723344f | now |
| --- | --- | --- |
| One table, `port = value`: every statement of a booking | 0.95 µs | 1.08 µs |
| `port = ANY (...)`, as in a quote | 1.2 µs | 1.9 µs |
| Two tables, joined on their owners | 3.7 µs | 5.3 µs |
| A join in which a row names the owner | 3.4 µs | 7.1 µs |
| A new one-table statement, sent, compiled and run | 101 µs | 124 µs |

The first has no test at all: its one seek is the check. A join of 20,000 naming rows was lost in the noise (259 ms before, 114 ms after).

## What went wrong

- **A subquery overwrote its own witness.** `port IN (SELECT ...)` was both opened, so that its tables could name owners, and run as a condition, in the same slots. A row went missing
  with no error. About 100 hand-written forms had passed. Random queries, compared with a site that holds everything, found it on their first run. An opened subquery is now never run by a test.
- **`NOT (port <> 'B' OR id <> 1)` was refused** although B was held, until negations were pushed inward.
- **Chained `FULL JOIN ... USING (port)` was refused under `'held'`**, because the merged column is a `COALESCE`, which looked like a condition on the owner.
- **1,000 EXISTS in one WHERE took 11.8 s**, since each looked into all the others. Each now looks into 64, and beyond that counts as naming every owner.
- **The scope took one of a session's 100 custom settings.** An older test of that limit caught it.
- We expected `'held'` to keep every older program working. It cannot: `port > 'A'` could name a port that is not held, and so must be refused. Paging on `(port, id)` meets this.

## Smaller choices

- **The scope is not part of a request id's fingerprint.** An `apply` or an upgrade can change it between two attempts, and the repeat would be told `55T06`.
- **One site gives the advisory locks.** Deciding them by a majority, as the schema is, would cost a round trip among the sites for each, and a second kind of lease. It is an
  admin site, because a migration tool takes its lock and runs its DDL on one connection. It has the lowest id, which no new site or order changes. Shared locks go there too,
  or they would not keep an exclusive one out.
- **`each` takes one statement.** With two, `INSERT INTO archive SELECT ...; DELETE ...` would skip the insert away from the archive's home, and still delete.
- **A function's result carries no owner.** `SELECT * FROM f() WHERE port = 'B'` is safe under `'all'`. Under `'own'` it filters what `f` found in the scope.
