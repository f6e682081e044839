# What the last new seeds found

Seeds that had not been run before were run on `985ae5b7` and `a3a61551`, and for comparison on `d253b174`. To see one again, run `simulate FLAGS --seed N --trace debug` at its commit.

## Mended

| seed | commit | bug |
| --- | --- | --- |
| `--reshape` 950010733 | `a3a61551` | [Dropping one copy spoilt a row of another](bugs/dropped_copy_spoils_next_tables_row.md). `d723344f` has the same code. |
| `--carry` 950009599 | `a3a61551` | [A write did not wait for a copy that was changing its kind](bugs/write_skips_copy_that_changes_kind.md). `d253b174` has the same code. |
| `--carry` 940001590 | `985ae5b7` | [A block's third try loses if one of its tables changes lane](bugs/change_of_lanes_ends_last_lease.md). |
| 950002140, 950010148 | `a3a61551` | The same. |

## Bugs that are not mended

It loses no write and shows no wrong row.

| seeds | commit | bug |
| --- | --- | --- |
| `--mixed --unique` 940003862 | `985ae5b7` | [`55T03` in place of `55T02`](bugs/hung_node_denies_holding_gathered_copy.md), at a node whose store hangs. |

## Checks that seem to ask for more than is promised

The first of these checks has been mended. The others have not.

**"On a row that had been replaced": 950000485 and `--retire` 950017080, at `a3a61551`.** Each is the COMMIT of a retry that had asked for its lease before the other write was answered, and ran at the tick
which that lease held. So the block began first. The check allows for that only if the request for the lease read a row that another site writes (`lease_asked_at`). But a lease stops the clock in more cases
(`Leases::changes_with_clock`). In the first seed the block had only queued for a group's row, and the same run passes if the check counts such rows. In the second it had only its own site's rows,
so by the code one of them was early while the lease was in the late lane. The check cannot see that from a client's history.

**"Lost its write, which is said to be whole": 950010111, at `a3a61551`.** A site was lost while it was reseeding its standby. That had the only copy of a private table, with rows from 0.7 s after the furthest end of the stream.
It was kept, and counted as incomplete. Another table came from the holder with the furthest end, and counted as whole. So a transaction kept its private row, and lost the other.
[The manual](../docs/lost-port.md#what-is-kept) says that a copy in mid-reseed can have part of a transaction. It does not say that the other part may be missing from a table that is not listed.
The stricter rule would call all the site's tables incomplete whenever such a copy is kept, and so keep writers from all of them until the acceptance. [That is now the rule](bugs/table_is_whole_beside_half_reseeded_copy.md).

**A change of a role took 3.59 s, with a limit of 3.4: 930008084, at `d253b174` and at `a3a61551`.** Nine steps of placement went through the control log meanwhile, and then its leader lost power.
It looks like [910002119](unsettled.md), but what prolonged its deadline was not traced.

## Not traced to a cause

**"Told of a duplicate that never was": `--mixed --unique` 950013884, at `a3a61551`.** The error speaks of no duplicate. It is `55000`, "the unique index was dropped again and again while it was being built",
after 5.3 s. Meanwhile the table was dropped and made again once, the placement changed, four of the other site's five nodes restarted, and the request had to wait for memory. The check found too few drops to bear the message out.

**"Has fences left": `--carry` 950015666, at `a3a61551`.** After a minute with no fault, A still had a standing fence of B's. It was still being postponed, and no copy at A was over 116 ms behind.
B had earlier suspended A and taken it back.

**"Has waited for the standby, which lacks" a row: `--reshape` 950020637, at `a3a61551` and `3e967151`.** The standby's copy was complete past that write, and 6 KB of a large update were still
to be installed there. So the row is probably in its log, while the check looks only in its store. That was not proved.

## The search at `3e967151`

Of 66,100 new seeds, 28 failed. There were 20,200 plain ones, 9,900 with `--retire`, 6,600 each with `--reshape`, `--reshape --retire`, `--even` and `--carry`, and 3,200 each with
`--mixed`, `--mixed --unique` and `--upgrade`. None lost a write or broke the serial order. The seven panics among them were [the simulator's](bugs/simulator_panics_after_a_failure.md).

These 14 fail on that commit's code, and pass there with the fixes.

| seeds | cause |
| --- | --- |
| `--even` 960037486 and 960065313, `--reshape` 960048655, `--retire` 960025078 | The check [misdated a block](bugs/check_misdates_retry_that_queued_for_group_row.md). Each had asked for its lease before the other write was answered, and the trace shows that the lease stopped the clock. The last two were in the late lane, where the check now takes a retry's lease to do so if its COMMIT ran at the same tick. |
| `--retire` 960030999 | The check looked [between two fetches of a snapshot](bugs/retirement_check_misses_pause_between_snapshots.md). |
| 960016094, 960034222, 960042106, 960062259, `--carry` 960035625 | [An answer waited for the log after a snapshot](bugs/answer_waits_for_log_after_snapshot.md). |
| 960020470, 960030466, `--mixed` 960055737 | [A table changed lane](bugs/change_of_lanes_ends_last_lease.md) under a last try. |
| `--carry` 960051550 | [The late lane started](bugs/last_try_gets_no_lease_as_late_lane_starts.md) under a last try. |

These 14 are not settled. Each costs only time.

| seeds | what is known |
| --- | --- |
| 960038550, 960054352, `--reshape` 960032695, `--retire` 960063073 | Each is a change of the schema that ends up to 1 s past its limit. They may be [changes that gave each other time](bugs/failing_changes_wait_for_each_other.md), but were not run with that fix. |
| 960020115, `--even` 960029311 | A write commits after about 2.5 s, its leader dies, and the answer comes 0.15 s past the limit, after an election. |
| `--even` 960023381 | A long write ends 0.1 s past its limit. |
| 960014284, 960020554, 960026044, 960058179, `--even` 960051499 | A holder never catches up. All have entries of 300 bytes, packets of 200 and a backlog of 8,000. In 960026044 the holder takes ten chunks of a reseed, and the rest are sent again after 0.9 s. A real node's backlog is 2 MB or more. |
| `--mixed` 960013735 | A last try's COMMIT waits for the clock to reach the time at which that try began, which ends its lease. The likely source is `Currency::blocker`. |
| `--carry` 960023616 | After a minute a standing fence starts 8 ms in the past, where the check allows none. |

## How far the checks trust a loss

What had ended before a site was given up is replayed on the whole history, with that site's reads and the writes that it will lose (`check_before_loss`).
For what came later, the checks still take the store's word that a copy is in mid-reseed. The check of standbys still leaves out deletions, large updates and DDL.

## The search at `15dc0048`

Of 4800 new seeds of ten kinds, three failed. Each costs only time, and none is mended.

| seed | what is known |
| --- | --- |
| `--carry` 970001908 | A plain read of a copy that was 13 s behind was made to wait. A reseed had brought prepared rows from within the tick of the copy's kept snapshot, and so just before it. The next reseed moved the gap's start back to them, where no snapshot is kept. The refusal is safe, and ends when the copy catches up. A first guess, that the holder keeps prepared rows which do not concern it, was wrong: the writer leaves those out. Why the holder had not heard of them before was not found. |
| `--mixed --unique` 970002298 | A block that reads one row and then locks another lost twice at its FOR UPDATE. Its third COMMIT waited for the clock, which ended its lease. By the code, `Currency` takes each row that a lease queues for as written, and so asks less of the lease than of the COMMIT. 960013735 looks the same. That takes a group's row of a late table, which the COMMIT does not write, and a clock that trails. A script with such a row on a calm cluster kept its lease, and neither seed fails at `6da57b33`. So judging such a row both as written and as only read is untried. |
| `--carry` 970004534 | The same block. Its third COMMIT had to wait for a fence's grants, and then for the clock. |

## The search at `91cf2b43`

Of the first 3,350 new seeds, three failed. All three failed at `9dc97aed` too, and were traced there and mended. At `6da57b33`, 990001490 fails, 990002375 passes, 990002488 passes.

| seed | what the check said | cause |
| --- | --- | --- |
| `--reshape --retire` 990001490 | A write had waited for the standby, which lacks its row. 950020637, above, looks the same, but has no retirement. | The check [overlooked the standby's heir](bugs/check_overlooks_heir_of_standby.md). |
| `--upgrade` 990002375 | A request's answer is not that of the serial order. | The check [forgot a deleted row](bugs/check_forgets_row_deleted_before_kept_copy.md). |
| `--upgrade` 990002488 | A change of placement stays at `fill` after a minute with no fault. | [A reseed was slow](bugs/reseed_held_to_half_a_window.md). |

## The search at `b1b06e65`

Of 1,200 new seeds, 150 of each of eight kinds, one failed.

| seed | what is known |
| --- | --- |
| `--mixed` 1020000028 | With no fault, a block that reads another port's busy row and then locks its own lost three tries: at its FOR UPDATE twice, and then at COMMIT. [Mended](bugs/last_try_lacks_fence_of_index.md). |

## A block that lost three times

Seed 785001444 showed that [a fence could cost a retry its lease](bugs/fence_ends_a_retrys_lease.md).
