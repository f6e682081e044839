//! Witnesses let no holder miss a write in any order of events, and each way of getting that wrong is found.

use stateright::{Checker, HasDiscoveries, Model};
use tidemark_model::witnesses::{CARRIED_READS_ARE_EXACT, Mistake, Witnessing};

#[test]
fn no_carried_read_lacks_an_earlier_write() {
    for (witnesses, intents) in [(2, 2), (3, 1)] {
        let checked = Witnessing { witnesses, intents, mistake: None }.checker().spawn_bfs().join();
        println!("{witnesses} witnesses and {intents} intents: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for mistake in [
        Mistake::OneReceiptTooFew,
        Mistake::OneVouchTooFew,
        Mistake::WriteBelowVouch,
        Mistake::WriteAfterClosing,
        Mistake::CountWhoeverIsPast,
        Mistake::ClosedIsSettled,
        Mistake::ForgetWithoutFloor,
        Mistake::ReseedWithoutFloor,
        Mistake::VouchOutsideLog,
        Mistake::HideWithoutIntent,
    ] {
        let checker = Witnessing { witnesses: 3, intents: 1, mistake: Some(mistake) }.checker();
        let checked = checker.finish_when(HasDiscoveries::AnyOf([CARRIED_READS_ARE_EXACT].into())).spawn_bfs().join();
        let found = checked.discovery(CARRIED_READS_ARE_EXACT);
        let steps = found.unwrap_or_else(|| panic!("{mistake:?} went unnoticed")).into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}
