# Bugs that only a seed guarded

Any change of timing gives a seed another run. So a test that pins a seed soon guards nothing, and a bug that takes 12,000 seeds
to show is not guarded by the 1,000 of `./run test`.

Three tests pinned seeds. Two were open bugs. The third, `the_bound_on_tries_holds_for_blocks_that_are_too_long_for_the_leaders_own_thread`,
has eight seeds that once failed, for [five causes](retries.md). **With each of those five fixes taken out in turn, all eight still passed.**

The other bugs below are those for which this journal names a seed or a sweep, and no test. Each new test fails with its fix taken out.

| what went wrong | test |
| --- | --- |
| **Wrong answer:** a snapshot claimed a copy whose rows were gone | `a_snapshot_that_has_lost_the_rows_of_a_dropped_copy_does_not_claim_to_hold_it` |
| **Wrong answer:** a fill brought a deleted row back | `a_deleted_row_does_not_come_back_when_a_fill_brings_its_older_version` |
| **Wrong answer:** a holder read up to its own grant | `a_holder_that_goes_by_marks_does_not_read_up_to_a_late_start_that_it_has_granted` |
| **Wrong answer:** a fragment left the late lane before its start | `a_fragment_stays_late_until_the_early_mark_has_reached_its_start` |
| An answer left ahead of its node's view | `an_answer_waits_for_the_view_of_a_store_that_has_just_been_rebuilt` |
| A sound member was outvoted on the catalog | `a_change_of_roles_that_arrives_during_a_comparison_outvotes_nobody` |
| A patient transaction was refused for reporting late | `a_run_that_has_the_site_gets_as_long_again_to_say_that_its_time_is_up` |
| A long COMMIT ran past its lease | `a_long_commit_under_a_lease_has_the_site_to_itself_at_once` |
| A lease ran out behind a long run | `a_lease_does_not_run_out_while_its_commit_waits_behind_a_long_run` |
| An impatient writer broke into a last try | `a_writer_that_has_run_out_of_patience_still_gives_way_to_a_last_try` |
| A retry that was refused its turn forgot that it writes | `a_retry_that_was_refused_its_turn_asks_for_a_lease_again` |

The first four are unit tests of the core, with no timing at all. The rest are scripts of the simulator.
Two more had tests that the journal did not name: `a_dropped_index_is_kept_up_unseen_until_every_site_has_heard` for a drop that was
final at once, and `a_change_of_schema_ahead_of_the_clock_that_an_earlier_leader_adopted_changes_everything` for a reused run.

## What failed

Most first drafts of the scripts passed without their fixes, which is why each must be tried so.

- The comparison slowed a follower's disk. It is the member that asks that must be behind.
- The answer relied on the simulator's check of views, which excuses a node that has withdrawn its view. The script now looks for itself.
- The long COMMIT only computed for long. It must also take longer than its lease.

Planted mistakes were the other choice. At 0.9 s a seed, a search for one of these costs from minutes to three hours of CPU time.

## Still without a directed test

None of these is a wrong answer or a lost write. Random seeds check for each.

| bug | what was tried |
| --- | --- |
| A step of a change dropped a fence that was being handed on | 300 queued blocks across changes never met it. `Scheduler::replan` asserts it. |
| A leader spun while a change awaited one site's report | A slow site and a cut. Neither spins without the fix. |
| Two sites outbid a third that had a prepared change | The scripts of `schema_changes.rs` pass without the fix. |
| A standing fence was postponed during a last try | `a_last_try_on_its_sites_own_row_wins_although_a_holder_begins_to_read_it` should need this fix too. It was not tried without. |
| Two earlier spins of the leader, and the garbage that [changes of placement](changing-placement.md) left | Nothing. |

Four mended faults of the simulator's own checks have only a seed too: `simulator_forgets_deletion_before_fill`, `simulator_forgets_deletion_before_dropped_copy`,
`simulator_forgets_write_that_was_read` and `simulator_takes_dropped_index_for_duplicate`. If one comes back, it raises a false alarm.
