//! Proof that the simulator can fail: each mistake that the core can be told to make is caught, and for what it is.
#![cfg(debug_assertions)]

mod search;

use tidemark_core::Mistake;
use tidemark_simulator::Concern::{
    self, Availability, Durability, Feed, Membership, Progress, Schema, Serializability, Versions,
};
use tidemark_simulator::{
    Failure, Mix, Report, run_calm_seed, run_carrying_seed, run_counter_seed, run_cursor_seed, run_forwarding_seed,
    run_lines_seed, run_mixed_loss_seed, run_mixed_seed, run_reshaping_seed, run_retiring_seed, run_seed, run_sql_seed,
    run_upgrading_seed,
};

const WRONG_ANSWERS: &[Concern] = &[Serializability, Versions, Feed];
const DIVERGENT_SCHEMAS: &[Concern] = &[Schema, Serializability, Progress];
const LOST_WRITES: &[Concern] = &[Durability, Membership, Serializability];
/// Any change to the core changes what each seed does. So a search, which ends at its first catch, may go on for many
/// times as long as the rarest mistake needs on average.
const SEEDS_MAX: usize = 3000;

#[test]
fn ignoring_a_fence_is_caught() {
    check(Mistake::IgnoreFence, WRONG_ANSWERS);
}

#[test]
fn a_gap_in_the_time_that_never_ends_is_caught() {
    let seeds = (0..).filter(|&seed| Mix::draw(seed).has_wall_jumps());
    check_among(seeds, Mistake::TimeGapNeverEnds, &[Concern::Freshness]);
}

#[test]
fn skipping_the_clock_wait_is_caught() {
    check(Mistake::SkipClockWait, WRONG_ANSWERS);
}

#[test]
fn reading_past_a_mark_on_a_bypass_is_caught() {
    check(Mistake::ReadPastMarkOnBypass, WRONG_ANSWERS);
}

#[test]
fn a_feed_that_ends_past_its_snapshot_is_caught() {
    check_runs(run_cursor_seed, 0.., Mistake::EndFeedPastSnapshot, &[Feed]);
}

#[test]
fn a_feed_in_key_order_is_caught() {
    check(Mistake::FeedInKeyOrder, &[Feed]);
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    check(Mistake::AcknowledgeBeforeSync, &[Durability]);
}

#[test]
fn answering_before_the_standby_has_the_write_is_caught() {
    check(Mistake::AnswerBeforeStandby, &[Durability]);
}

#[test]
fn voting_with_an_empty_disk_is_caught() {
    check(Mistake::VoteWithEmptyDisk, &[Membership]);
}

#[test]
fn lifting_before_the_update_is_caught() {
    check(Mistake::LiftBeforeUpdate, WRONG_ANSWERS);
}

#[test]
fn writing_under_a_fence_after_postponing_it_is_caught() {
    check(Mistake::WriteAfterPostponing, WRONG_ANSWERS);
}

#[test]
fn reusing_a_read_that_has_changed_is_caught() {
    check(Mistake::OverlookChanges, WRONG_ANSWERS);
}

#[test]
fn trusting_a_run_ahead_whose_rows_have_been_written_is_caught() {
    check(Mistake::TrustRunAhead, WRONG_ANSWERS);
}

#[test]
fn reading_the_rows_of_an_undecided_schema_change_is_caught() {
    check_among_schema_seeds(Mistake::ReadPreparedRows, WRONG_ANSWERS);
}

#[test]
fn reading_the_catalog_behind_a_fence_is_caught() {
    check_among_schema_seeds(Mistake::IgnoreCatalogFence, &[Serializability]);
}

#[test]
fn keeping_a_plan_across_schemas_is_caught() {
    check_runs(run_sql_seed, 0.., Mistake::KeepPlanAcrossSchemas, WRONG_ANSWERS);
}

#[test]
fn changing_the_schema_before_its_fence_has_started_is_caught() {
    check_among_schema_seeds(Mistake::ChangeBeforeFenceStarts, &[Serializability]);
}

#[test]
fn proposing_over_an_accepted_schema_change_is_caught() {
    check_among_schema_seeds(Mistake::IgnoreAcceptedChange, DIVERGENT_SCHEMAS);
}

#[test]
fn deciding_a_schema_change_without_a_majority_is_caught() {
    check_among_schema_seeds(Mistake::DecideSchemaAlone, DIVERGENT_SCHEMAS);
}

#[test]
fn taking_rows_ahead_of_their_schema_is_caught() {
    check_among_schema_seeds(Mistake::TakeRowsBeforeSchema, &[Schema]);
}

#[test]
fn not_following_older_schemas_is_caught() {
    check_among_schema_seeds(Mistake::SkipSchemaBarrier, &[Schema]);
}

#[test]
fn reading_a_row_by_its_summarys_mark_is_caught() {
    check_among_lane_seeds(Mistake::ReadRowBySummaryMark, WRONG_ANSWERS);
}

#[test]
fn inserting_or_deleting_a_summarized_row_without_a_fence_is_caught() {
    check_among_lane_seeds(Mistake::ExistenceIsNoSummary, WRONG_ANSWERS);
}

#[test]
fn an_early_read_of_the_sites_own_late_rows_is_caught() {
    check_among_lane_seeds(Mistake::EarlyLaneIgnoresLate, WRONG_ANSWERS);
}

#[test]
fn writing_late_before_the_granted_start_is_caught() {
    check_among_lane_seeds(Mistake::LateBeforeGrantedStart, WRONG_ANSWERS);
}

#[test]
fn narrowing_a_summary_at_once_is_caught() {
    check_among_lane_seeds(Mistake::NarrowSummaryAtOnce, WRONG_ANSWERS);
}

#[test]
fn a_reseed_that_drops_announced_fences_is_caught() {
    check(Mistake::ReseedDropsAnnouncedFences, WRONG_ANSWERS);
}

#[test]
fn answering_an_early_write_before_the_present_has_passed_it_is_caught() {
    check_among_lane_seeds(Mistake::AnswerBeforePresent, &[Concern::Contract, Concern::Freshness]);
}

#[test]
fn answering_a_write_before_its_holders_can_see_it_is_caught() {
    check(Mistake::AnswerBeforeHolders, &[Concern::Freshness]);
}

#[test]
fn refusing_requests_without_a_cause_is_caught() {
    check_runs(run_calm_seed, 2.., Mistake::RefuseSecondRequest, &[Concern::Effects]);
}

#[test]
fn a_reseed_that_misses_the_writes_made_during_it_is_caught() {
    check(Mistake::ReseedSkipsStream, WRONG_ANSWERS);
}

#[test]
fn a_reseed_that_drops_the_rest_of_a_row_is_caught() {
    check(Mistake::ReseedStopsInsideRow, WRONG_ANSWERS);
}

#[test]
fn a_reseed_that_overlooks_large_updates_is_caught() {
    check(Mistake::ReseedOverlooksLargeUpdates, WRONG_ANSWERS);
}

#[test]
fn a_scan_that_misses_an_uninstalled_update_is_caught() {
    check(Mistake::ScanSkipsLargeUpdates, WRONG_ANSWERS);
}

#[test]
fn deleting_pieces_that_a_restart_needs_is_caught() {
    check(Mistake::DeletePiecesBeforeSaving, &[Concern::Stopped]);
}

#[test]
fn keeping_abandoned_pieces_is_caught() {
    check(Mistake::KeepAbandonedPieces, &[Concern::Progress]);
}

#[test]
fn an_oversized_entry_is_caught() {
    check(Mistake::StageAllAtOnce, &[Concern::Size]);
}

/// Mistakes in a change of placement. Every seed is tried in its run with such changes.
mod reshaping {
    use super::*;

    #[test]
    fn switching_to_a_backedge_whose_writer_asks_for_no_fence_is_caught() {
        check_reshaping(Mistake::SwitchWithoutFences, WRONG_ANSWERS);
    }

    #[test]
    fn a_step_that_overtakes_the_stream_is_caught() {
        check_reshaping(Mistake::StepAheadOfStream, WRONG_ANSWERS);
    }

    #[test]
    fn keeping_the_rows_of_a_dropped_copy_is_caught() {
        check_reshaping(Mistake::KeepDroppedCopy, &[Concern::Ownership, Serializability]);
    }

    #[test]
    fn reading_a_new_copy_from_before_its_fill_is_caught() {
        check_reshaping(Mistake::ReadNewCopyInThePast, WRONG_ANSWERS);
    }

    #[test]
    fn a_new_copy_that_is_not_told_of_the_late_lane_is_caught() {
        check_reshaping(Mistake::NewCopyMissesLateTerms, WRONG_ANSWERS);
    }

    #[test]
    fn a_fill_without_the_rows_of_former_members_is_caught() {
        check_reshaping(Mistake::FillOnlyOwnRows, WRONG_ANSWERS);
    }

    fn check_reshaping(mistake: Mistake, concerns: &[Concern]) {
        check_runs(run_reshaping_seed, 0.., mistake, concerns);
    }
}

#[test]
fn running_a_late_copy_of_a_forwarded_request_is_caught() {
    check_runs(run_forwarding_seed, 0.., Mistake::ForgetForwardedRequest, &[Concern::Effects]);
}

#[test]
fn haste_that_sites_catch_from_each_other_and_never_lose_is_caught() {
    check_runs(run_lines_seed, 0.., Mistake::KeepFineSteps, &[Progress]);
}

#[test]
fn going_on_in_an_unknown_format_is_caught() {
    check_runs(run_upgrading_seed, 0.., Mistake::IgnoreFormat, &[tidemark_simulator::Concern::Stopped]);
}

mod carrying {
    use super::*;

    #[test]
    fn a_change_that_does_not_wait_for_its_witnesses_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::WriteWithoutReceipts, WRONG_ANSWERS);
    }

    #[test]
    fn a_change_below_a_vouch_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::WriteBelowVouch, WRONG_ANSWERS);
    }

    #[test]
    fn a_change_of_terms_without_an_intent_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::ChangeTermsUnwitnessed, WRONG_ANSWERS);
    }

    #[test]
    fn carrying_whole_late_rows_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::CarryLateRows, WRONG_ANSWERS);
    }

    #[test]
    fn reading_keys_that_are_in_doubt_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::IgnoreDoubts, WRONG_ANSWERS);
    }

    #[test]
    fn a_suspension_that_never_ends_is_caught() {
        check_runs(run_carrying_seed, 0.., Mistake::StaySuspended, &[Progress]);
    }
}

mod retiring {
    use super::*;

    #[test]
    fn keeping_copies_that_got_unequally_far_is_caught() {
        check_runs(run_retiring_seed, 0.., Mistake::TakeCopiesForEqual, WRONG_ANSWERS);
    }

    #[test]
    fn keeping_a_lost_sites_fences_is_caught() {
        check_runs(run_retiring_seed, 0.., Mistake::KeepLostFences, &[Progress]);
    }

    #[test]
    fn letting_writers_read_unaccepted_rows_is_caught() {
        check_runs(run_retiring_seed, 0.., Mistake::UseUnacceptedRows, &[Concern::Ownership]);
    }

    #[test]
    fn waiting_for_the_vote_of_a_removed_site_is_caught() {
        check_runs(run_retiring_seed, 0.., Mistake::CountRemovedVoter, &[Progress]);
    }
}

/// The defects of disks and restarts that once got past every seed. Only the seeds that are about disks are tried.
mod disks {
    use super::*;

    #[test]
    fn going_on_from_before_a_late_snapshot_is_caught() {
        // The original defect showed as a wrong row or as a panic, and a comparison of copies now shows it too.
        let concerns = [Serializability, Versions, Feed, Durability, Concern::Comparison, Concern::Stopped];
        check_where(Mix::favours_late_snapshots, Mistake::InstallLateSnapshot, &concerns);
    }

    #[test]
    fn copying_damage_that_a_cache_hides_is_caught() {
        check_among_disk_seeds(Mistake::CheckSnapshotInCache, &[Durability]);
    }

    #[test]
    fn going_on_from_a_half_filled_log_is_caught() {
        check_among_disk_seeds(Mistake::TrustHalfFilledLog, LOST_WRITES);
    }

    #[test]
    fn overlooking_the_trace_of_a_commit_is_caught() {
        check_among_disk_seeds(Mistake::ForgetWhatWasCommitted, LOST_WRITES);
    }

    #[test]
    fn trusting_a_lost_member_is_caught() {
        check_among_disk_seeds(Mistake::TrustLostMember, LOST_WRITES);
    }

    #[test]
    fn joining_with_an_earlier_clusters_disk_is_caught() {
        check_among_disk_seeds(Mistake::JoinWithForeignDisk, LOST_WRITES);
    }

    #[test]
    fn starting_afresh_after_losing_every_disk_is_caught() {
        check_among_disk_seeds(Mistake::StartAfreshUnasked, &[Durability]);
    }

    #[test]
    fn a_reseed_that_never_ends_is_caught() {
        let is_slow =
            |mix: &Mix| mix.tuning.sizes.stream_bytes_max <= 5000 && mix.tuning.sizes.in_flight_bytes_max <= 4000;
        check_where(is_slow, Mistake::ReseedNeedsItsBase, &[Progress]);
    }

    #[test]
    fn deleting_damaged_data_too_soon_is_caught() {
        check_among_disk_seeds(Mistake::DeleteSetAsideEarly, &[Durability]);
    }

    #[test]
    fn asking_only_a_damaged_leader_for_a_snapshot_is_caught() {
        check_among_disk_seeds(Mistake::AskOnlyLeaderForSnapshot, &[Progress]);
    }

    #[test]
    fn waiting_for_ever_for_a_snapshot_is_caught() {
        check_among_disk_seeds(Mistake::WaitForSnapshotForever, &[Progress]);
    }

    #[test]
    fn leaving_nobody_to_elect_beside_a_damaged_store_is_caught() {
        check_among_disk_seeds(Mistake::WaitForSuccessorWhenDamaged, &[Progress]);
    }

    #[test]
    fn filling_disks_with_log_for_a_hung_member_is_caught() {
        check_where(|mix| mix.disk_bytes.is_some(), Mistake::KeepLogRegardlessOfSpace, &[Availability]);
    }

    #[test]
    fn leading_with_a_hung_store_is_caught() {
        check_among_disk_seeds(Mistake::OverlookHungStore, &[Availability]);
    }

    #[test]
    fn stopping_a_site_by_a_graceful_restart_beside_a_dead_node_is_caught() {
        check_among_disk_seeds(Mistake::IgnoreGracefulStop, &[Progress]);
    }

    fn check_among_disk_seeds(mistake: Mistake, concerns: &[Concern]) {
        check_where(|_| true, mistake, concerns);
    }

    /// To save time, skips the seeds whose mix could hardly show the mistake.
    fn check_where(is_suited: impl Fn(&Mix) -> bool, mistake: Mistake, concerns: &[Concern]) {
        check_among((0..).filter(|&seed| Mix::is_about_disks(seed) && is_suited(&Mix::draw(seed))), mistake, concerns);
    }
}

#[test]
fn sql_clients_alone_catch_wrong_answers() {
    for mistake in [Mistake::IgnoreFence, Mistake::OverlookChanges, Mistake::IgnoreCatalogFence] {
        let mut failures = (0..SEEDS_MAX as u64).filter_map(|seed| mistake.plant(|| run_sql_seed(seed)).err());
        let caught = failures.find(|failure| failure.violation.concern == Serializability).expect("nothing caught it");
        run_sql_seed(caught.seed).unwrap();
    }
}

#[test]
fn ignoring_the_bounds_of_counters_is_caught() {
    let run = |seed| tidemark_sql::Mistake::IgnoreBounds.plant(|| run_counter_seed(seed));
    let catch = |seed| run(seed).err().filter(|it| it.violation.concern == Serializability);
    let (_, caught) = search::first_find(0..SEEDS_MAX as u64, catch).expect("nothing caught it");
    run_counter_seed(caught.seed).unwrap();
}

#[test]
fn sql_clients_catch_wrong_answers_while_everything_changes() {
    for mistake in [Mistake::OverlookChanges, Mistake::SwitchWithoutFences, Mistake::FillOnlyOwnRows] {
        check_runs(run_mixed_seed, 0.., mistake, &[Serializability]);
    }
}

#[test]
fn sql_clients_catch_unequal_copies_of_a_site_that_was_lost_during_a_change() {
    check_runs(run_mixed_loss_seed, 0.., Mistake::TakeCopiesForEqual, &[Serializability, Concern::Comparison]);
}

fn check(mistake: Mistake, concerns: &[Concern]) {
    check_among(0.., mistake, concerns);
}

fn check_among_lane_seeds(mistake: Mistake, concerns: &[Concern]) {
    check_among((0..).filter(|&seed| Mix::draw(seed).is_about_lanes()), mistake, concerns);
}

fn check_among_schema_seeds(mistake: Mistake, concerns: &[Concern]) {
    check_among((0..).filter(|&seed| Mix::draw(seed).changes_schema_often()), mistake, concerns);
}

/// One of the `seeds` must fail for one of `concerns`, and pass without the mistake.
fn check_among(seeds: impl Iterator<Item = u64>, mistake: Mistake, concerns: &[Concern]) {
    check_runs(run_seed, seeds, mistake, concerns);
}

fn check_runs(
    run_seed: fn(u64) -> Result<Report, Failure>,
    seeds: impl Iterator<Item = u64>,
    mistake: Mistake,
    concerns: &[Concern],
) {
    let catch = |seed| mistake.plant(|| run_seed(seed)).err().filter(|it| concerns.contains(&it.violation.concern));
    let (count, caught) = search::first_find(seeds.take(SEEDS_MAX), catch).expect("nothing caught it");
    println!("{mistake:?} is caught at try {count}, by {caught}");
    run_seed(caught.seed).unwrap();
}
