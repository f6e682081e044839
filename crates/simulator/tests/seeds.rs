//! Random runs. `TIDEMARK_SEEDS` sets how many.

mod search;

use tidemark_simulator::{
    Failure, Path, Report, run_calm_seed, run_carrying_seed, run_counter_seed, run_cursor_seed, run_even_seed,
    run_forwarding_seed, run_lines_seed, run_mixed_seed, run_mixed_unique_seed, run_seed, run_seeds, run_seeds_with,
    run_sql_reshaping_seed, run_sudden_loss_seed, run_upgrading_seed,
};

const SEEDS: u64 = 1000;

#[test]
fn a_thousand_seeds_keep_every_promise_and_reach_every_rare_path() {
    let seeds = std::env::var("TIDEMARK_SEEDS").map_or(SEEDS, |seeds| seeds.parse().expect("a number of seeds"));
    let summary = run_seeds(0..seeds, std::thread::available_parallelism().map_or(1, usize::from), 3);
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.unreached(), [], "{summary}");
}

#[test]
fn each_run_is_told_the_last_change_that_it_sees() {
    let summary =
        run_seeds_with(run_cursor_seed, 0..100, std::thread::available_parallelism().map_or(1, usize::from), 3);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sites_that_carry_each_other_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_carrying_seed, 0..160, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [Path::Suspended, Path::Carried, Path::Reseeded, Path::SchemaChanged, Path::UpdateStaged] {
        assert!(summary.coverage.count(path) > 0, "{path:?} was not reached: {summary}");
    }
}

#[test]
fn bad_lines_break_no_promise_and_repair_ends_with_them() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_lines_seed, 0..60, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn with_no_fault_nothing_is_refused_without_a_cause() {
    let summary = run_seeds_with(run_calm_seed, 0..60, std::thread::available_parallelism().map_or(1, usize::from), 3);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sites_of_two_and_four_nodes_keep_every_promise() {
    let summary = run_seeds_with(run_even_seed, 0..200, std::thread::available_parallelism().map_or(1, usize::from), 3);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sql_clients_are_told_the_truth_while_the_order_of_the_sites_changes() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_sql_reshaping_seed, 0..40, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_transaction_with_counters_tests_their_bounds_and_adds_to_them() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_counter_seed, 0..60, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.count(Path::DifferenceWritten) > 0, "{summary}");
}

#[test]
fn a_seed_replays_exactly() {
    let reports: Vec<_> = (0..8).map(|seed| run_seed(seed).unwrap()).collect();
    for (seed, report) in (0..).zip(&reports) {
        assert_eq!(run_seed(seed).unwrap(), *report, "seed {seed}");
        assert_eq!(reports.iter().filter(|other| other.trace_hash == report.trace_hash).count(), 1);
    }
}

#[test]
fn sql_clients_are_told_the_truth_while_schema_placement_sites_and_disks_all_change() {
    let summary = run_seeds_with(run_mixed_seed, 0..40, std::thread::available_parallelism().map_or(1, usize::from), 3);
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [Path::CopyFilled, Path::SiteHandedOver, Path::LostSiteRetired, Path::LostWriteDropped] {
        assert!(summary.coverage.count(path) > 0, "{path:?} was not reached: {summary}");
    }
}

#[test]
fn forwarded_writes_keep_every_promise_while_their_owners_hand_over_and_are_lost() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_forwarding_seed, 0..40, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [Path::ForwardedBlock, Path::RepeatedAtAnotherSite, Path::SiteHandedOver, Path::LostSiteRetired] {
        assert!(summary.coverage.count(path) > 0, "{path:?} was not reached: {summary}");
    }
}

#[test]
fn a_site_is_retired_that_was_lost_while_the_placement_was_being_changed() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_sudden_loss_seed, 0..60, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [Path::LostBeforeFence, Path::LostAtSwitch] {
        assert!(summary.coverage.count(path) > 0, "{path:?} was not reached: {summary}");
    }
}

#[test]
fn unique_indexes_hold_while_everything_changes() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_mixed_unique_seed, 0..40, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [Path::UniqueIndexMade, Path::UniqueIndexRefused, Path::DuplicateRefused, Path::WriteRefusedByTrial] {
        assert!(summary.coverage.count(path) > 0, "{path:?} was not reached: {summary}");
    }
}

/// Any change to the core changes what each seed does. So each search, which ends at its first find, may go on for many times as
/// long as it needs on average.
#[test]
fn the_rarest_paths_of_losses_and_of_unique_indexes_are_reached() {
    let reaches = |run_seed: fn(u64) -> Result<Report, Failure>, path| {
        search::first_find(0..1000, |seed| (run_seed(seed).unwrap().coverage.count(path) > 0).then_some(())).is_some()
    };
    assert!(reaches(run_sudden_loss_seed, Path::LostAtFence));
    assert!(reaches(run_sudden_loss_seed, Path::LeftoverKept));
    assert!(reaches(run_mixed_unique_seed, Path::TrialExpired));
}

/// Each has a script in `promises` too, since any change to the core gives a seed another course.
#[test]
fn seeds_that_have_failed_keep_every_promise() {
    run_sudden_loss_seed(804_278_008).unwrap_or_else(|failure| panic!("{failure}"));
    run_seed(804_032_022).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn two_releases_side_by_side_keep_every_promise_through_an_upgrade() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds_with(run_upgrading_seed, 0..40, threads, 3);
    assert!(summary.failures.is_empty(), "{summary}");
}
