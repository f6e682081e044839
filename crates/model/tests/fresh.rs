//! No transaction misses an answered write in any order of events, and each way of getting that wrong is found.

use stateright::{Checker, HasDiscoveries, Model};
use tidemark_model::fresh::{Freshness, Kind, Mistake, READS_ARE_FRESH};

#[test]
fn no_read_that_is_covered_or_asked_lacks_an_answered_write() {
    for kind in [Kind::Lazy, Kind::Eager, Kind::Carried] {
        let checked = Freshness { kind, mistake: None }.checker().spawn_bfs().join();
        println!("{kind:?}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for (kind, mistake) in [
        (Kind::Lazy, Mistake::TrustWallClocks),
        (Kind::Lazy, Mistake::SummaryCoversWholeRows),
        (Kind::Lazy, Mistake::DateAssuranceOnArrival),
        (Kind::Lazy, Mistake::TakeEarlierEcho),
        (Kind::Lazy, Mistake::GiveUpWhileAssured),
        (Kind::Lazy, Mistake::GiveUpWithoutFloor),
        (Kind::Lazy, Mistake::WidenWithoutFloor),
        (Kind::Lazy, Mistake::OfferBeforeStored),
        (Kind::Lazy, Mistake::NarrowBeforeHolderKnows),
        (Kind::Lazy, Mistake::AnswerSecondClosing),
        (Kind::Lazy, Mistake::NoteChangesOnceNarrowed),
        (Kind::Lazy, Mistake::NewLeaderForgetsAssurances),
        (Kind::Lazy, Mistake::NewLeaderForgetsChanges),
        (Kind::Lazy, Mistake::NewLeaderHasNoFloor),
        (Kind::Eager, Mistake::ReadBelowFence),
        (Kind::Eager, Mistake::ReadBelowNewest),
        (Kind::Eager, Mistake::AnswerAheadOfFollowed),
        (Kind::Carried, Mistake::VouchNeverEnds),
        (Kind::Carried, Mistake::GiveUpWhileVouchedFor),
        (Kind::Carried, Mistake::AnswerCarriedAtOnce),
    ] {
        let checker = Freshness { kind, mistake: Some(mistake) }.checker();
        let checked = checker.finish_when(HasDiscoveries::AnyOf([READS_ARE_FRESH].into())).spawn_bfs().join();
        let found = checked.discovery(READS_ARE_FRESH);
        let steps = found.unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}
