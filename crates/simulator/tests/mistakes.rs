//! Proof that the simulator can fail: each mistake that the core can be told to make is caught, and for what it is.
#![cfg(debug_assertions)]

use tidemark_core::Mistake;
use tidemark_simulator::Concern::{self, Durability, Feed, Membership, Serializability, Versions};
use tidemark_simulator::run_seed;

const WRONG_ANSWERS: &[Concern] = &[Serializability, Versions, Feed];

#[test]
fn ignoring_a_fence_is_caught() {
    check(Mistake::IgnoreFence, WRONG_ANSWERS);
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
fn acknowledging_before_the_sync_is_caught() {
    check(Mistake::AcknowledgeBeforeSync, &[Durability]);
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
fn a_reseed_that_misses_the_writes_made_during_it_is_caught() {
    check(Mistake::ReseedSkipsStream, WRONG_ANSWERS);
}

#[test]
fn a_reseed_that_drops_the_rest_of_a_row_is_caught() {
    check(Mistake::ReseedStopsInsideRow, WRONG_ANSWERS);
}

/// Some seed among the first few hundred must fail for one of `concerns`, and pass without the mistake.
fn check(mistake: Mistake, concerns: &[Concern]) {
    let mut failures = (0..300).filter_map(|seed| mistake.plant(|| run_seed(seed)).err());
    let caught = failures.find(|failure| concerns.contains(&failure.violation.concern)).expect("nothing caught it");
    println!("{mistake:?} is caught by {caught}");
    run_seed(caught.seed).unwrap();
}
