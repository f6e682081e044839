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

None of these checks has been changed, so the seeds still fail.

**"On a row that had been replaced": 950000485 and `--retire` 950017080, at `a3a61551`.** Each is the COMMIT of a retry that had asked for its lease before the other write was answered, and ran at the tick
which that lease held. So the block began first. The check allows for that only if the request for the lease read a row that another site writes (`lease_asked_at`). But a lease stops the clock in more cases
(`Leases::changes_with_clock`). In the first seed the block had only queued for a group's row, and the same run passes if the check counts such rows. In the second it had only its own site's rows,
so by the code one of them was early while the lease was in the late lane. The check cannot see that from a client's history.

**"Lost its write, which is said to be whole": 950010111, at `a3a61551`.** A site was lost while it was reseeding its standby. That had the only copy of a private table, with rows from 0.7 s after the furthest end of the stream.
It was kept, and counted as incomplete. Another table came from the holder with the furthest end, and counted as whole. So a transaction kept its private row, and lost the other.
[The manual](../docs/lost-port.md#what-is-kept) says that a copy in mid-reseed can have part of a transaction. It does not say that the other part may be missing from a table that is not listed.
The stricter rule would call all the site's tables incomplete whenever such a copy is kept, and so keep writers from all of them until the acceptance. That choice is open.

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
`--mixed`, `--mixed --unique` and `--upgrade`. None lost a write or broke the serial order. None was traced to its cause.

- The four of freshness are each a COMMIT under a lease, like the two above that the check misjudges.
- The one of ownership is a retired site's node that had just installed a snapshot.
- The panic "batches are written in order" was printed 7 times, each among a hundred seeds whose only reported failure was a late answer. It may come of the run being cut short.

| seed | check | what it said |
| --- | --- | --- |
| 960038550 | Availability | An answer took 10.2 s, with a limit of 10.0. |
| `--reshape` 960032695 | Availability | An answer took 10.3 s, with a limit of 10.0. |
| 960016094 | Availability | An answer took 10.4 s, with a limit of 6.0. |
| 960054352 | Availability | An answer took 17.0 s, with a limit of 16.0. |
| 960042106 | Availability | An answer took 3.1 s, with a limit of 3.0. |
| 960020115 | Availability | An answer took 4.1 s, with a limit of 4.0. |
| `--even` 960029311 | Availability | An answer took 4.2 s, with a limit of 4.0. |
| 960034222 | Availability | An answer took 4.8 s, with a limit of 3.3. |
| `--carry` 960035625 | Availability | An answer took 5.1 s, with a limit of 4.0. |
| 960062259 | Availability | An answer took 6.5 s, with a limit of 4.0. |
| `--even` 960023381 | Availability | An answer took 6.9 s, with a limit of 6.8. |
| `--retire` 960063073 | Availability | An answer took 8.6 s, with a limit of 8.0. |
| `--even` 960037486 | Freshness | It ran on a replaced row. |
| `--even` 960065313 | Freshness | It ran on a replaced row. |
| `--reshape` 960048655 | Freshness | It ran on a replaced row. |
| `--retire` 960025078 | Freshness | It ran on a replaced row. |
| `--retire` 960030999 | Ownership | A node serves after its retirement. |
| 960020470 | Progress | A block keeps losing. |
| 960030466 | Progress | A block keeps losing. |
| `--carry` 960051550 | Progress | A block keeps losing. |
| `--mixed` 960013735 | Progress | A block keeps losing. |
| `--mixed` 960055737 | Progress | A block keeps losing. |
| 960014284 | Progress | A holder never catches up while its writer writes. |
| 960020554 | Progress | A holder never catches up while its writer writes. |
| 960026044 | Progress | A holder never catches up while its writer writes. |
| 960058179 | Progress | A holder never catches up while its writer writes. |
| `--even` 960051499 | Progress | A holder never catches up while its writer writes. |
| `--carry` 960023616 | Progress | Fences are left. |
