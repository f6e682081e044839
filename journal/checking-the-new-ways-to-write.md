# Checking counters, windows, forwarded writes and the new SQL

A model that had written none of this read each piece's promises and code, and tried to break it on real processes, often before it was merged. It had three busy cores, so the load was light, some 25 to 90 requests a second,
and no time was judged. The promises are [P178 to P189](../tests/promises/promises.md#new-ways-to-write).

## What was found

| find | how | what became of it |
| --- | --- | --- |
| A forwarded request sold the last seat. Its repeat saw "sold out", and joined another owner's waiting list too. | Reading: only a repeat that wrote nothing asked the owners. | [Fixed](forwarded-writes.md) before the merge. Attempts that overlap are left, and the README names that. |
| A temporary table that had been swept gave way to the real table of its name. | Reading, and then a cut of 15 s. | [Fixed](bugs/lost_temporary_table_means_real_one.md). |
| A scan of a temporary table ended after 128 rows, since packs knew nothing of its room. | Reading two unmerged changes side by side. They then merged without a conflict, and it happened. | Fixed: `a_long_temporary_table_is_scanned_whole_each_time`. |
| A forwarded write got `42501` during a handover. | About 1 in 700 under load. The simulator's check excuses any `42501` once the placement has changed. | Fixed: it gets `55T02`. |
| An `AFTER` trigger whose name sorts before `RI_` runs after the foreign keys' checks and actions. DDL may change a table that a `FOR` loop is reading. | Beside PostgreSQL. | [The first](bugs/after_trigger_runs_after_foreign_keys.md) is fixed. Still open: [the second](bugs/ddl_changes_table_under_loop.md). |

The random faults found no wrong answer, as in the last round.

## Beside faults

Faults were killed, paused, wiped and cut-off nodes, ports that were killed, paused or cut off, cut links and thin lines.

| what | runs | result |
| --- | --- | --- |
| `together.py` and its draft: all forms of booking on three voyages, with `apply`, DDL and backups | Eight of 40 to 60 s, with 17,300 requests, under both settings of `outages` | Nothing lost, doubled, out of order or stale. Its control is caught. Up to 780 commits of a run were in windows. |
| The booking desk, with counters, and then windows | Two of 60 s, 20,807 attempts | No flag. |
| Forwarded inserts, blocks and COPY, with timeouts and cancels, to a port, a group and a home table | A live handover, a lost port with a standby, and faults while `apply` takes the right away: 2,803 requests | Each at most once, each refusal certain, and the next read saw each. |
| A write 500 to 900 ms after a cut that soon heals | Sound and slowed lines, and 20 idle ports, also one way | None committed, except under `"carry"`. No stale plan after 16 failovers beside idle pairs. |
| Sums by long scans, both ways and by index, beside moves, large updates and wiped nodes | 2,600 | All right. |
| `power_loss`, `ledger_under_faults`, with every entry thrifty | 12 losses of power, 15 other faults | Held. |
| `tests/upgrade/from` the real 9dc97aed | One, at `f74783ad` | All 5,935 acknowledged writes kept. |

**Weak spots.** No booking under `busy_columns` was seen to use its waiver at this load, so that only shows that it does no harm there. The full mesh had three ports, where the sparing ways of many ports are off.

## After the last changes

| at | what ran | result |
| --- | --- | --- |
| `51c5e948` | `together`, and the desk | Held. |
| `642002df` | `together` under both settings, and the forwarded inserts beside faults | Held. |
| `bc5cf409` | `fresh_plans` with two lanes and with `"carry"`, `overlaps`, `pipelines`, `mixed_summaries`, `mixed_two_lanes` | Held. |
| Its draft | `together` and the desk under both settings, and `tests/upgrade/from` | Held. All 5,850 acknowledged writes were kept. |

`mixed_summaries` first failed by its own error. Since a text key needs `tidemark.owner_column`, all the `mixed` checks had given that option to PostgreSQL, and so judged nothing. CI does not run them.
The other checks of `tests/promises`, new seeds and any run at peak were no part of this.

## By hand

- **Counters:** 22 ways to show the number, each with 23 ways to write it back, around another booking. Each lost no update, or was refused. So were 170 of those pairs when forwarded.
- **Beside PostgreSQL 15:** about 400 hard statements on MERGE, materialized views, grouping sets, enums, domains, triggers, handlers, time zones and temporary tables. Besides the table's last row, two error cases, one `pg_typeof`, and the order of two tables' triggers under one `WITH` differed.
- **Across ports:** labels renamed and domains narrowed beside an open block; triggers made and dropped beside a writer, each row judged by its position; triggers that change a row's owner; constraints made in `DO`, with and without a handler;
  materialized views and triggers through a restore and a lost port. Nothing was wrong.

Two things are as documented, but may surprise. A `REFRESH` under a narrow scope leaves a narrow view for every reader. And the later of two overlapping blocks gets `55T06` and not `55T05` if it has computed other values, which is more usual when they are forwarded.

## The changed tests

All were as strict for what they checked before, but one: the script of one slow disk lost its bound on the worst wait at the slow node itself. That bound is back, and holds: 21 to 26 ms, against 28 to 64 with no thrift. It goes by chance, and had failed once at 32 against 28.5.
A fixed bound of 38 ms was tried first, and the run with no thrift broke it.
The judge of `verify` was once made to excuse [a read that was wrongly refused](bugs/forwarded_write_gets_reads_refused.md), and was tightened again with the fix.

## The checks that forwarding had widened

Several checkers were widened for forwarded writes after they had failed. Someone who wrote none of them read each diff, and tried the reads after a forwarded write by hand.

| check | what it would have hidden | now |
| --- | --- | --- |
| `verify`, a read's `55T02` | [The very bug](bugs/forwarded_write_gets_reads_refused.md) that had made it fail. | Only within 2 s of a fault at the owner or the reader. |
| The simulator, `42501` and `55T03` | Any of them once the placement had changed, which is in two thirds of the seeds. | Each needs its cause. The first narrowing went too far, and two causes were put back after seeds had failed: the sender has not yet heard of the owner, and a client that has moved to another site writes an owner's rows and a group's (seed 820). |
| The replay test, `42501` | Any that a guest got. | See below. |

The hand tests found two more refusals, both mended: a group's rows with a third member cut off, and a block on a stalled copy after an earlier forwarded write.
Those mends shifted one seed onto [an old bug](bugs/last_try_forgets_dropped_index.md).

### A second look

Another model then read those edits, and the product's last commits (`51c5e948..5578debd`). It found no fault in the product's.

| check | what was wrong with it | now |
| --- | --- | --- |
| The simulator, after a client has moved | Any `55T03`, and any "may not write" of two sites, passed. | The request must write a second owner's rows, or read what that client's site lacks. |
| The simulator, a forwarded `42501` | It had been narrowed too far: `--forward` seeds 8200109 and 8200166 failed, 2 in 200. In both the owner does not write that group under every placement. | It has that cause, as a local request always had. |
| The simulator, a forwarded `55T03` | Likewise: seeds 8200280 and 8200442, 2 in 400. A block had begun with a read of a group's rows, of which its site had no copy just then, and so was bound to another member. | A read before the first write counts, if some placement denies the client's site those rows. |
| The replay test, a guest's `55T03` and `42501` | Nearly any passed. | `judge/guests.rs`: the message must be true of the cluster file, and the request must name the owner that led it astray. Its first runs found that [no `DO` was forwarded](bugs/do_is_never_forwarded.md), and that a block which had tried two sites was told that its own lacked rows which it held. |
| Amplification | Any number of marks and comparisons passed, so a site that went on hurrying its marks would have. | Marks may double, and comparisons grow by 50 for each pair. Of 658 seeds of `--lines`, two needed either: marks at 1.4 times, and 26 comparisons a pair. The seeds of the first seven were not kept. |
| The two mends above | They had no tests. | Each has a script in `hot_sessions/forwarding.rs`, which was seen to fail without it. |
| `busy_columns` | Only `together.py` is weak there. `hot_sessions/windows.rs` demands that the waiver is used, and catches a planted mistake. | Left as it is. |

Seed 8100059 had been noted as failing, without its flags or commit. It passes in all 14 kinds that were tried, so it stays untraced.

"Site B may not write" a group's rows was thought to mislead. It comes only if the group has no line of its own, which `"*"` does not give it, and the hint names that line.
The message that did mislead named the member as the owner of a group's rows, and now says "rows at" that site.
