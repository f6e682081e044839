# What the fixes since `d253b174` cost, and how they were checked

## Time

Release builds of `d253b174` and `4b5e4f07` ran `tidemark bench dense` in turn, three times each, on an idle machine of 32 cores.
Only the lines of the first nine seconds were kept, eight of them warm-up, so there are no figures for replans or stale plans.
Each cell has the three runs, in ms. Nothing was refused in those seconds.

| bookings | | `d253b174` | `4b5e4f07` |
| --- | --- | --- | --- |
| `function`, 25,000 a second | median of the seconds' p50 | 3.5, 3.3, 3.4 | 3.5, 3.5, 3.8 |
| | the worst second's p99 | 11.9, 13.2, 9.5 | 11.2, 8.6, 19.4 |
| `orm`, with `--rate 8000 --terminals 8000 --records 2000000` | median of the seconds' p50 | 24, 27, 25 | **153, 155, 151** |
| | the worst second's p99 | 208, 179, 195 | **448, 445, 452** |

A whole run of both took 919, 906 and 909 s of CPU before, and 956, 953 and 1,013 after. In the last, the host kept the cores waiting for 12 s.
Release builds now check for overflow, which is among that.

An `orm` booking loads whole rows of other ports. It used to accept replaced ones, and [now waits](bugs/booking_uses_late_row_after_its_closing.md).
It selects `free` of its first call's sailing, so it is an exact reader, and no plain booking. While turns are in demand the late clock stands at each stop for a whole phase.
A booking that came meanwhile used to run at that stop, which is before it began. It now needs the next stop that suits its partner, one or two phases later.
That is by reading. `15dc0048` bears it out in single runs of a debug build on a crowded machine, with `mutual` on one node a port at 300 a second, where few bookings can share a stop:

| style | the ports' medians, in ms |
| --- | --- |
| `careful`, which asks `free > 0` instead | 4 to 8 |
| `orm` | 129 to 203 |
| `orm`, with the wait waived by `late_tables` | 74 to 148 |

Exact readers have since come to wait [about a link more](bugs/exact_reader_misses_write_behind_fast_clock.md).
Behind a very slow link, [plain bookings wait too, or are refused](bugs/slow_uplink_stops_plain_bookings.md).
In the same setting, the median of all `orm` bookings was then 179 ms, beside 143 and 173 before. That of `careful` was 9.6, beside 6.6. The crowding varied, so these show no more than the size.

`53888c40`, with the second batch of fixes, was timed in the same way, by `bench dense --warmup 8 --seconds 12`. The replans' times were again not kept.
In the first pair the host kept the cores waiting, for 20 and 32 s. No run had a stale plan, in about 2,600 bookings that were checked in each.

| | `d253b174` | `53888c40` |
| --- | --- | --- |
| a booking's p99, in ms | 13.3, 11.7, 8.9 | 14.7, 14.9, 9.7 |
| its p50 at SGSIN | 5.8, 3.8, 3.7 | 5.8, 3.8, 3.8 |
| its p99.9 at SGSIN | 19.5, 22.6, 12.0 | 20.5, **72.1**, 21.4 |
| the servers' CPU, in µs a transaction | 708, 624, 628 | 688, 632, 633 |

`15dc0048` was timed in the same way, with 8 s of warm-up: at peak for 15 s, in the `orm` style as above for 12 s, and at peak for 36 s with faults. Those were a leader killed,
a port cut off for 6 s, and a port killed for 3 s. In the first run of `d253b174` the host kept the cores waiting, for 19 s. No run had a stale plan or a broken invariant.

| ms | `d253b174` | `15dc0048` |
| --- | --- | --- |
| a booking's p50 | 3.8, 3.3, 3.3 | 3.4, 3.4, 3.4 |
| its p99 | 10.8, 7.7, 9.1 | 9.3, 8.2, 9.2 |
| its p99.9 | 18.5, 11.7, 16.4 | **35.0**, 14.6, 15.8 |
| a replan's p50 | 447, 450, 443 | 440, 441, 441 |
| its p99 | 561, 569, 560 | 555, 555, 556 |
| an `orm` booking's p50 | 27, 25, 26 | **156, 156, 154** |
| its p99 | 165, 161, 161 | **445, 443, 444** |
| `orm` bookings' retries, as a count | 5,581, 5,409, 5,519 | **8,155, 8,235, 8,036** |
| bookings refused under the faults, as a count | 31,646, 32,257, 30,834 | 32,220, 30,845, 31,619 |

`91cf2b43` has the last change to the product. It was timed at peak for 12 s, and for 30 s with a leader killed and a port each cut off, paused and killed.
In its third run the host kept the cores waiting, for 94 s. No run had a stale plan or a broken invariant. The `orm` style was not timed again.

| ms | `d253b174` | `91cf2b43` |
| --- | --- | --- |
| a booking's p50 | 3.9, 3.7, 3.6 | 4.0, 4.4, 3.8 |
| its p99 | 10.3, 10.8, 9.7 | 11.1, **12.9**, 11.0 |
| its p99.9 | 16.7, 17.8, 16.3 | 21.1, 19.4, **37.7** |
| a replan's p99 | 560, 563, 570 | 562, 557, 565 |
| a booking's mean under the faults | 93, 93, 100 | **122**, 106, 121 |
| bookings refused under the faults, as a count | 37,240, 36,958, 37,792 | 37,486, 37,373, 37,835 |

## Changed tests, as judged by readers who had not written them

The Rust ones were only read. All were found as strict, the changes to `roles.rs`, `scope.rs` and `detours.rs` among them, but for these:

| test | what was weaker | now |
| --- | --- | --- |
| `copied_cluster_spoils_the_real_backup` | With waits in place of two sleeps it caught the bug in 2 runs of 7. | Put back: 8 of 8. |
| `hung_backup_folder_goes_unreported_and_cannot_be_left`, `gap_after_leaving_group_is_never_closed` | Longer limits. | Put back. |
| `two_releases.py` | One marked folder was enough. | It waits for all. |
| `a_retry_that_sells_out_gets_its_fence_with_its_lease` | It declares its table late, so the defaults have no case. | It has a twin with the defaults. |
| `hot_sessions/handovers.rs` | Its last assertion also accepts an error. | It asserts the exact answer. |
| `a_damaged_or_missing_object_is_named_and_nothing_is_made` | It has no damaged manifest without a sound base. | It has one now. |
| `earlier_releases_digest_is_no_edit` | It forges a digest, and runs no older program. | `tests/stored` now has real folders of two releases. |
| `joined_table_shows_row_that_view_hides` | Under today's plan both its queries fail alike, which shows little. | Kept: it fails on `d253b174`, and on any plan that seeks by the hidden row. |
| `a_share_narrows_only_the_table_that_is_written` | A statement that had to succeed is now refused by `each`. | A cost of that fix. |
| the simulator's `replaced_rows.rs` | A late-lane retry that commits at its lease's tick is dated from its request, whether or not it used an early row. | Open. |
| its `has_suspended` | It accepts a suspension at the commit or the answer, and another member's word for an emptied node. | Kept: the old check was wrong. |
| its `retiring.rs` | It excuses any unusable store, and SQL mixes no longer gather while the heir's leader lacks a view. | Open. |
| `gatherings.rs` | A wait of 3 s drops the case of a source that restarts with a fresh tail. | That case has its own test. |
| `restore_until_a_time_has_next_moment` | It checks no commit in the last 50 ms before the mistake. | The sleep is gone. |
| `lost_members_deletion_stops_all_inserts` | It lost a control and a check, and its first case. | Those two are back. The case is `lost_members_first_deletion_stops_all_inserts`, which is open. |

### A second reading

| test | verdict |
| --- | --- |
| `rejected_row_keeps_ids_from_heir` | As strict about its promise: the answers are exact, and the new request's 2 shows that the repeat did not run. It has gained the rejected row's request. It no longer demands the first answer for a request whose own rows all came back, which is a cost of the fix. |
| `backups_ids_come_only_with_its_rows` | The same, after a load by hand. Its case with a copy still demands the first answer, as `request_repeats_at_heir_after_backup` does after a whole load. |
| the two `lost_members_*` | Together they have the old cases and control, check versions too, and no longer pass if the control fails alike. Weaker in time: each write is retried for 20 s, where it had one try 7 to 13 s after the loss. The case that first showed the bug is the one that is open. |
| `restore_until_a_time_has_next_moment` | It was weaker by 50 ms. That sleep is now one request that commits nothing, so the mistake is again the first commit, straight after the time. |
| `replaced_rows.rs` | Weaker than it was, and than the core's own rule, which asks for an early row. No weaker than the promise, since a block has begun before it asks for a lease. The history does not say which rows were early, so it was left. |
| `retiring.rs` | Slightly weaker. The excuse also covers a damaged store, but only at the look after 2 s: the node must still stop serving in the end, and its reads are judged. A gathering while the heir's leader lacks a view is now tried only without SQL. Its check of leftover copies is new. Both were left. |

Nobody else has read two late changes. In `interruptions.rs` the operator now deletes the orphans that `retire --accept` names. In `moving.rs` the view that `pg_dump` must refuse now has a join, since the simpler one is dumped.
A reader found that `was_undone`, in the simulator's `retiring.rs`, excuses any site that is no holder, and not only an undone copy.

## What has had no independent attempt to break it

`3b184807`, `e371b138` and `e2e091c3` were read, and run only under general load. `0c49256b`, `2112e658` and `d0338ad5` were only read. The attempt on `28fede20` did not end, and the changes after `3572b16b` have had none.
Each attempt so far found a regression, so expect some there. Seed 731, "a block keeps losing", failed before `3b184807` and passes after it; it was not traced.

## A real upgrade

`tests/upgrade/from` took nine nodes under load from `d253b174` to `a2fb9647`, back, and forward through five faults. Its record of 5,033 acknowledged writes had no fault.
