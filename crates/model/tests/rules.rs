//! The rules hold in every state of every scenario, and each way of getting them wrong is found.

use stateright::{Checker, Model};
use tidemark_model::{Mistake, READS_ARE_EXACT, Scenario};

#[test]
fn the_rules_hold_around_a_cycle_with_a_lost_site() {
    holds(Scenario::CYCLE);
}

#[test]
fn the_rules_hold_for_a_group() {
    holds(Scenario::GROUP);
}

#[test]
fn the_rules_hold_when_a_fence_is_postponed() {
    holds(Scenario::POSTPONING);
}

#[test]
fn the_rules_hold_for_fences_down_the_order() {
    holds(Scenario::MUTUAL);
}

#[test]
fn the_rules_hold_when_a_writer_fails_over() {
    holds(Scenario::WRITER_FAILOVER);
}

#[test]
fn the_rules_hold_when_a_holder_fails_over() {
    holds(Scenario::HOLDER_FAILOVER);
}

#[test]
fn the_rules_hold_with_a_cycle_a_group_a_failover_and_a_lost_site_together() {
    holds(Scenario::TOGETHER);
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for (scenario, mistake) in [
        (Scenario::CYCLE, Mistake::IgnoreFence),
        (Scenario::CYCLE, Mistake::SkipClockWait),
        (Scenario::CYCLE, Mistake::ReadPastMark),
        (Scenario::CYCLE, Mistake::LiftBeforeUpdate),
        (Scenario::CYCLE, Mistake::MarkAtClock),
        (Scenario::HOLDER_FAILOVER, Mistake::MarkBeforeCommit),
        (Scenario::MUTUAL, Mistake::FenceFromAboveInSameTick),
        (Scenario::WRITER_FAILOVER, Mistake::ReuseFenceIds),
        (Scenario::POSTPONING, Mistake::PostponeBeforeUpdate),
        (Scenario::POSTPONING, Mistake::WriteBeforePostponedStart),
        (Scenario::POSTPONING, Mistake::GrantUndoesPostponement),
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

mod change_of_placement {
    use tidemark_model::change::Edge::{Absent, Eager, Lazy};
    use tidemark_model::change::{Mistake, Scenario};

    use super::*;

    #[test]
    fn the_rules_hold_while_an_edge_changes_its_kind() {
        for (old, new) in
            [(Absent, Lazy), (Absent, Eager), (Lazy, Eager), (Eager, Lazy), (Lazy, Absent), (Eager, Absent)]
        {
            let checker = Scenario { old, new, mistake: None }.checker().spawn_dfs().join();
            println!("{old:?} to {new:?}: {} states", checker.unique_state_count());
            checker.assert_properties();
        }
    }

    #[test]
    fn every_planted_mistake_has_a_counterexample() {
        for (old, new, mistake) in [
            (Absent, Lazy, Mistake::FillAtAnnounce),
            (Absent, Lazy, Mistake::ReadyBeforeFill),
            (Lazy, Eager, Mistake::FenceOnlyFromSwitch),
            (Lazy, Eager, Mistake::StepAheadOfStream),
            (Lazy, Eager, Mistake::FallBackAfterSwitch),
            (Eager, Lazy, Mistake::DropFencesAtSwitch),
            (Eager, Lazy, Mistake::SettleAtOnce),
        ] {
            let checker = Scenario { old, new, mistake: Some(mistake) }.checker().spawn_dfs().join();
            assert!(checker.discovery(READS_ARE_EXACT).is_some(), "{mistake:?} was not found");
        }
    }
}
