//! The rules hold with two lanes in every state of every scenario, and each way of getting them wrong is found.

use stateright::{Checker, Model};
use tidemark_model::READS_ARE_EXACT;
use tidemark_model::lanes::{Mistake, Scenario};

#[test]
fn the_rules_hold_at_a_lazy_holder_while_summaries_change() {
    holds(Scenario::LAZY);
}

#[test]
fn the_rules_hold_on_a_backedge_while_a_row_changes_lanes() {
    holds(Scenario::BACKEDGE);
}

#[test]
fn the_rules_hold_with_a_holder_of_each_kind() {
    holds(Scenario::BOTH_EDGES);
}

#[test]
fn the_rules_hold_for_a_group_whose_members_disagree_about_lanes() {
    holds(Scenario::GROUP);
}

#[test]
fn the_rules_hold_when_a_new_leader_lifts_all_fences() {
    holds(Scenario::FAILOVER);
}

#[test]
fn the_rules_hold_when_a_reseed_stands_in_for_notices() {
    holds(Scenario::RESEED);
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for (scenario, mistake) in [
        (Scenario::LAZY, Mistake::ChangeSummaryUnfenced),
        (Scenario::LAZY, Mistake::IgnoreFence),
        (Scenario::LAZY, Mistake::IgnoreOwnFence),
        (Scenario::LAZY, Mistake::FenceBehindMark),
        (Scenario::LAZY, Mistake::FenceBeforeStay),
        (Scenario::GROUP, Mistake::GrantByLateClock),
        (Scenario::LAZY, Mistake::ReadRowBySummaryMark),
        (Scenario::LAZY, Mistake::ReadWiderThanPromised),
        (Scenario::LAZY, Mistake::WriteBehindEarlyMark),
        (Scenario::LAZY, Mistake::TrustTheTimetable),
        (Scenario::LAZY, Mistake::EarlyLaneIgnoresLate),
        (Scenario::LAZY, Mistake::NarrowSummaryAtOnce),
        (Scenario::LAZY, Mistake::WriteBeforePostponedStart),
        (Scenario::LAZY, Mistake::LatePassesEarly),
        (Scenario::BACKEDGE, Mistake::LateBeforeGrantedStart),
        (Scenario::BACKEDGE, Mistake::LateWithoutGrant),
        (Scenario::BACKEDGE, Mistake::ReuseStayIds),
        (Scenario::BACKEDGE, Mistake::AnnounceOnBackedge),
        (Scenario::BOTH_EDGES, Mistake::GrantExcusesAnnouncing),
        (Scenario::FAILOVER, Mistake::LiftAllEndsTerms),
        (Scenario::FAILOVER, Mistake::LiftAllSparesOwnFences),
        (Scenario::RESEED, Mistake::ReseedDropsAnnouncedFences),
        (Scenario::RESEED, Mistake::ReseedKeepsOldTerms),
        (Scenario::RESEED, Mistake::ReseedKeepsGrants),
    ] {
        let found = scenario.with(mistake).checker().spawn_bfs().join().discovery(READS_ARE_EXACT);
        let steps = found.unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}

fn holds(scenario: Scenario) {
    let checker = scenario.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}
