//! Fences on the catalog give each change its place in every order of events, and each way of getting that wrong is found.

use stateright::{Checker, HasDiscoveries, Model};
use tidemark_model::fences::{Fencing, Mistake, READS_HAVE_EVERY_CHANGE};

#[test]
fn no_site_reads_past_a_change_without_it() {
    for (sites, origins) in [(2, 2), (3, 1)] {
        let checked = Fencing { sites, origins, mistake: None }.checker().spawn_bfs().join();
        println!("{sites} sites and {origins} changes: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for mistake in [
        Mistake::ReadBehindFence,
        Mistake::PrepareWithMajority,
        Mistake::PrepareBeforeStart,
        Mistake::KeepEarlierGrants,
        Mistake::WithdrawWhilePrepared,
        Mistake::TakeRequestsInAnyOrder,
        Mistake::GrantWhileBehind,
    ] {
        let checker = Fencing { sites: 3, origins: 1, mistake: Some(mistake) }.checker();
        let checked = checker.finish_when(HasDiscoveries::AnyOf([READS_HAVE_EVERY_CHANGE].into())).spawn_bfs().join();
        let found = checked.discovery(READS_HAVE_EVERY_CHANGE);
        let steps = found.unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}
