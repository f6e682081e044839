//! Changes to the schema are decided safely in every order of events, and each way of getting that wrong is found.

use stateright::{Checker, HasDiscoveries, Model};
use tidemark_model::schema::{ALL_OR_NOTHING, Agreement, Mistake, ONE_HISTORY, SCHEMA_FIRST};

#[test]
fn two_rival_changes_are_decided_whichever_site_is_lost() {
    let checked = Agreement::default().checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for (mistake, property) in [
        (Mistake::IgnoreAcceptedChange, ONE_HISTORY),
        (Mistake::AcceptLowerBallot, ONE_HISTORY),
        (Mistake::DecideAlone, ONE_HISTORY),
        (Mistake::VoteOnAdoptedNumber, ONE_HISTORY),
        (Mistake::GiveUpOnUndecidedChange, ALL_OR_NOTHING),
        (Mistake::ReadPreparedRows, ALL_OR_NOTHING),
        (Mistake::TakeRowsBeforeSchema, SCHEMA_FIRST),
    ] {
        let checker = Agreement { mistake: Some(mistake) }.checker();
        let found =
            checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join().discovery(property);
        let steps = found.unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}
