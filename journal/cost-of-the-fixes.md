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
That is the likely cause of the sixfold median; the fixes were not timed one by one.

## Changed tests, as judged by readers who had not written them

The Rust ones were only read. All were found as strict, but for these:

| test | what was weaker | now |
| --- | --- | --- |
| `copied_cluster_spoils_the_real_backup` | With waits in place of two sleeps it caught the bug in 2 runs of 7. | Put back: 8 of 8. |
| `hung_backup_folder_goes_unreported_and_cannot_be_left`, `gap_after_leaving_group_is_never_closed` | Longer limits. | Put back. |
| `two_releases.py` | One marked folder was enough. | It waits for all. |
| `a_retry_that_sells_out_gets_its_fence_with_its_lease` | It declares its table late, so the defaults have no case. | It has a twin with the defaults. |
| `hot_sessions/handovers.rs` | Its last assertion also accepts an error. | It asserts the exact answer. |
| `a_damaged_or_missing_object_is_named_and_nothing_is_made` | It has no damaged manifest without a sound base. | Open. |
| `earlier_releases_digest_is_no_edit` | It forges a digest, and runs no older program. | Open. |
| `joined_table_shows_row_that_view_hides` | Under today's plan both its queries fail alike, which shows little. | Open. |
| `a_share_narrows_only_the_table_that_is_written` | A statement that had to succeed is now refused by `each`. | A cost of that fix. |

## What has had no independent attempt to break it

`3b184807`, `cb438977`, `e371b138`, `44e7b550`, `e2e091c3`, `4237421f`, `50fed22f`, `f44ce8a2`, `63944fcd`, `8f7299c0`, `29e26e1e`, `eedbc027` and `ac53debd`.
Each attempt on the other fixes found a regression, so expect some here. Seed 731, "a block keeps losing", failed before `3b184807` and passes after it; it was not traced.
