//! Repeats of a request id. That the effect is not doubled shows in the lists; this checks what the repeats were told.

use super::history::{ALREADY_COMMITTED, History, Transaction};
use super::{Promise, Verdict};
use crate::record::{Attempt, Outcome};

pub fn check(history: &History, verdict: &mut Verdict) {
    for transaction in history.transactions.values() {
        for (index, attempt) in transaction.attempts.iter().enumerate() {
            if index > 0 || attempt.outcome.code() == Some(ALREADY_COMMITTED) {
                let earlier = transaction.attempts[..index].iter().copied().find(|earlier| earlier.commit().is_some());
                let fault = fault(transaction, earlier, attempt);
                verdict.require(Promise::AtMostOnce, fault.is_none(), attempt.end, || {
                    let (repeat, first) = (history.describe(attempt), history.describe(transaction.attempts[0]));
                    format!("The repeat {repeat} {}. The first attempt was {first}.", fault.unwrap_or_default())
                });
            }
        }
    }
}

/// `earlier` is an attempt that had been acknowledged before this one.
fn fault(transaction: &Transaction, earlier: Option<&Attempt>, attempt: &Attempt) -> Option<&'static str> {
    match &attempt.outcome {
        Outcome::Refused { code, message } if code == ALREADY_COMMITTED => {
            if !attempt.repeat {
                return Some("was told that it had committed, though no attempt can have");
            }
            let named = transaction.position.is_none_or(|position| message.contains(position));
            (!named).then_some("was not told the position of the commit")
        }
        Outcome::Committed(commit) => {
            let earlier = earlier?;
            let moved = earlier.view().zip(attempt.view()).is_some_and(|(first, then)| first.position != then.position);
            let differs = moved || earlier.commit().is_some_and(|first| first.results != commit.results);
            differs.then_some("got another answer or position than the first")
        }
        Outcome::Refused { .. } | Outcome::Unknown { .. } => None,
    }
}
