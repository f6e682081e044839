//! A request takes effect once and is answered truly in every order of events, and each way of getting that wrong is found.

use stateright::{Checker, HasDiscoveries, Model};
use tidemark_model::ids::Choice::{Book, BookGroup, SellOut};
use tidemark_model::ids::{ANSWERS_ARE_TRUE, Ids, Mistake, TAKES_EFFECT_ONCE};

fn one_port() -> Ids {
    let choices = [Book(0), Book(1), Book(2), BookGroup, SellOut(1, 1), SellOut(2, 2), SellOut(1, 2), SellOut(2, 1)];
    Ids { attempts: choices.map(|it| (0, it)).into(), may_lose_port: false, mistake: None }
}

/// A sell-out has read that owner's rows, and perhaps another's.
fn one_owner() -> Ids {
    let attempts = vec![(0, Book(2)), (2, Book(2)), (0, SellOut(2, 2)), (0, SellOut(1, 2)), (0, SellOut(2, 1))];
    Ids { attempts, ..one_port() }
}

fn one_owner_from_every_port() -> Ids {
    Ids {
        attempts: vec![(0, Book(2)), (1, Book(2)), (2, Book(2)), (0, SellOut(2, 2)), (1, SellOut(2, 2))],
        ..one_port()
    }
}

fn one_group() -> Ids {
    Ids { attempts: [0, 1, 2].map(|port| (port, BookGroup)).into(), ..one_port() }
}

fn port_and_heir() -> Ids {
    let choices = [Book(0), Book(1), Book(2), SellOut(1, 1)];
    Ids { attempts: choices.map(|it| (0, it)).into(), may_lose_port: true, mistake: None }
}

#[test]
fn a_request_takes_effect_once_and_every_answer_is_true() {
    for ids in [one_port(), one_owner(), one_owner_from_every_port(), one_group(), port_and_heir()] {
        let checked = ids.clone().checker().spawn_bfs().join();
        println!("{:?}: {} states", ids.attempts, checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn every_planted_mistake_has_a_counterexample() {
    for (mistake, ids, broken) in [
        (Mistake::ForwardWithoutReferral, one_port(), TAKES_EFFECT_ONCE),
        (Mistake::CommitUnderWithdrawnReferral, one_port(), TAKES_EFFECT_ONCE),
        (Mistake::TrustReferredOwner, one_port(), ANSWERS_ARE_TRUE),
        (Mistake::TrustFirstOwnerAsked, one_owner(), ANSWERS_ARE_TRUE),
        (Mistake::CompareWholeBlocks, one_port(), ANSWERS_ARE_TRUE),
        (Mistake::CompareWholeBlocks, one_group(), TAKES_EFFECT_ONCE),
        (Mistake::LookOnlyAtFirstRun, one_group(), TAKES_EFFECT_ONCE),
        (Mistake::FenceOnlyRows, one_group(), TAKES_EFFECT_ONCE),
        (Mistake::ForwardBeforeStandby, port_and_heir(), TAKES_EFFECT_ONCE),
        (Mistake::HeirForgetsReferrals, port_and_heir(), TAKES_EFFECT_ONCE),
        (Mistake::RowsWithoutId, port_and_heir(), TAKES_EFFECT_ONCE),
        (Mistake::IdWithoutRows, port_and_heir(), ANSWERS_ARE_TRUE),
    ] {
        let checker = Ids { mistake: Some(mistake), ..ids }.checker();
        let checked = checker.finish_when(HasDiscoveries::AnyOf([broken].into())).spawn_bfs().join();
        let found = checked.discovery(broken).unwrap_or_else(|| panic!("{mistake:?} went unnoticed"));
        let steps = found.into_actions();
        println!("{mistake:?}, in {} steps: {steps:?}", steps.len());
    }
}
