# Trying to get round the scope and the wait for holders

An independent check of [the scope](../docs/scope.md) and of [the wait for holders](../docs/freshness.md), by reading them and by running clusters of processes on one busy machine.
Under `'all'` it found no wrong answer.

| what it found | state |
| --- | --- |
| [A block's retry commits on a replaced row of a late table](bugs/retry_uses_replaced_row_of_late_table.md). | Fixed. |
| [An owner that an aggregate's argument names counts as absent](bugs/owner_named_in_aggregate_counts_as_absent.md), under a narrow scope. | Fixed. |
| [Three kinds of statement are refused in vain](bugs/scope_refuses_what_is_held.md). | Fixed. |
| [An advisory lock gets a second holder when `admin_sites` changes](bugs/advisory_lock_outlasts_its_keeper.md). | Fixed. |

## The scope

**Random statements, beside PostgreSQL.** The engine's own random test has only queries, and compares the engine with itself. This one ran at one of three sites with two groups, on tables that
it held wholly, in part or not at all, a home table, and one with its owner outside the key. PostgreSQL had every row, and for `'own'` and `'held'` just those scopes' rows. The queries nested outer
joins, USING, set operations, windows, recursion, views and a definer function. They went as SELECT, as COPY, as a cursor with a change of scope between fetches, in DO, and inside each kind of write.

| of 15,521 statements | count |
| --- | --- |
| Under `'all'`, PostgreSQL's answer | 3,503 |
| Under `'all'`, `55T03` or `42501` | 6,490 |
| Under `'own'` or `'held'`, naming no owner, PostgreSQL's answer | 5,053 |
| The same, but refused | 45 of 2,506 before the fixes, and 4 of 2,596 after |
| Unsupported, or an error in PostgreSQL | 426 |
| Another answer | 0 |

The last four refusals each have a MATERIALIZED WITH in a correlated subquery, which the manual now lists. 814 statements that named all their owners gave the same answer under `'own'`.

**What did not break it:**

- SET LOCAL within a block that is replayed at COMMIT, savepoints, DISCARD ALL, a held cursor, a prepared statement across five changes of scope, and an IMMUTABLE function that reads a table.
- A drop under `'own'` after a rename, a widening or a move to another schema. TRUNCATE and rewrites are refused under any scope.
- Functions in CHECKs, cascades and home tables under `'own'`. Compare-and-set with the owner outside the key.
- A lock while its site's leader was killed, while that site was cut off, and while another was retired.
- 35 runs of `each`, with groups, home tables, upserts, bad statements, a cut, an heir, and `--resume` with the same and another statement.

Under a narrow scope, `'C' = ANY (array_agg(port))`, `'C' <= ANY (SELECT port ...)` and INTERSECT name no owner. They test a result, whose rows the scope has chosen. That was left as it is.

## The wait for holders

Ten runs of 40 to 50 s had four sites up to 240 ms apart, with each setting of `lanes` and of `plan`, and clients on every node. Planners updated, deleted and inserted, in ports' tables, a group's
and a home table. They used blocks, short timeouts and overlapping repeats under a request id. One table of plans was kept so busy that it passed for late. Each booking noted the newest answered
plan before it began, and read by key, by index, through EXISTS, in a function or in a block.

Nine of the runs had about 130 faults in all: leaders and sites killed, paused and slowed, partitions one way and both, and cut links. **None of 311,810 bookings used a plan that had been replaced
before it began**, among 12,641 replans. No refused replan was ever seen. Nine in ten plain bookings took under 30 ms, or 50 ms in one run, where the shortest round trip was 80 ms.

Those runs missed the retry's bug, which came from reading the one exception in `currency.rs`. Scripts for a repeated block's `55T05`, a write of 30,000 rows, TRUNCATE, and DDL that its timeout
cuts short found nothing.

**The limits of guessing which tables are late** are real:

- A transaction that writes the same late table that it reads used the old row in 11 of 30 tries, with the sites 300 ms apart.
- Three blocks committed on a late table's row whose replacement was answered after their BEGIN and before their COMMIT.
- Where bookings read no other site's rows, and no function shows them to be bookings, the first 65 waited for their holder. If a function also consults their table, all 100 did, though it was never called.
  Plain writes cannot outweigh that verdict at under about 600 a second. `late_tables` is the remedy. With a `book` function that reads plans, none waited.

**Seed 910000024 with `--retire`** failed the simulator's check of replaced rows. A site was cut off, and given up as lost 0.14 s later while it still ran. The writer then stopped waiting for it, and it
committed on the old row. The check was wrong: all that such a site commits is discarded, and the manual has the operator stop it first. It now passes over writes that were answered after the first step
of the retirement, for that site's transactions only.

## The older tests that were changed

Each change is a step from the changelog: the scope `'held'`, `'all'` for drops, named owners, or `late_tables`. No limit, seed or timing changed. Three things are covered less than they seem:

- Most tests of several sites, and the simulator's SQL clients, now run under `'held'`, which is not the default.
- `many_ports.rs` and three tests in `tides.rs` declare their tables late, so their limits on a replan's time leave out the wait for holders.
- In a request that drops a table or a column, the replay accepts `55T03` for an advisory lock even at the site that gives the locks.
