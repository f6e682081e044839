//! Judges a record against each promise. It is a pure function of the record.
//!
//! Serializability is checked twice. `cycles` trusts nothing but the lists that clients saw. `replay` takes the
//! store's word for the order, and in return checks every answer exactly: ranges, deletes and absent rows too.

mod calm;
mod carrying;
mod counters;
mod cycles;
mod feed;
mod history;
mod lists;
mod plans;
mod progress;
mod reach;
mod refusals;
mod replay;
mod requests;
mod schema;
mod tags;
#[cfg(test)]
mod tests;
mod versions;
mod views;

pub use self::history::ALREADY_COMMITTED;
use self::history::History;
pub use self::refusals::is_excusable;
use crate::record::{Record, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    NoEffect,
    AtMostOnce,
    Serializable,
    Positions,
    Versions,
    Feed,
    Monotonic,
    HonestLag,
    RefusedAfterCut,
    DocumentedErrors,
    Schema,
    Indexes,
    Unique,
    Counters,
    Cancel,
    Progress,
}

#[derive(Debug)]
pub struct Anomaly {
    pub promise: Promise,
    pub time: Time,
    pub explanation: String,
}

#[derive(Default)]
pub struct Verdict {
    /// In order of time.
    pub anomalies: Vec<Anomaly>,
    /// How many observations each promise was held to, so that a check with nothing to look at shows.
    pub checked: [u64; Promise::ALL.len()],
    /// The promises whose answers could not be worked out again, because no node had the whole of some feed.
    pub not_replayed: Vec<Promise>,
}

pub fn judge(record: &Record) -> Verdict {
    let (history, mut verdict) = (History::new(record), Verdict::default());
    let lists = lists::check(&history, &mut verdict);
    cycles::check(&history, &lists, &mut verdict);
    let bases = versions::check(&history, &mut verdict);
    let replayed = replay::check(&history, &bases, &mut verdict);
    feed::check(&history, &replayed, &mut verdict);
    requests::check(&history, &mut verdict);
    views::check(&history, &mut verdict);
    refusals::check(&history, &mut verdict);
    schema::check(&history, &mut verdict);
    tags::check(&history, &mut verdict);
    counters::check(&history, &mut verdict);
    calm::check(&history, &mut verdict);
    progress::check(&history, &mut verdict);
    verdict.anomalies.sort_by_key(|anomaly| anomaly.time);
    verdict
}

impl Promise {
    pub const ALL: [Self; 17] = [
        Self::Durable,
        Self::NoEffect,
        Self::AtMostOnce,
        Self::Serializable,
        Self::Positions,
        Self::Versions,
        Self::Feed,
        Self::Monotonic,
        Self::HonestLag,
        Self::RefusedAfterCut,
        Self::DocumentedErrors,
        Self::Schema,
        Self::Indexes,
        Self::Unique,
        Self::Counters,
        Self::Cancel,
        Self::Progress,
    ];

    pub fn wording(self) -> &'static str {
        match self {
            Self::Durable => "an acknowledged write is never lost, and reaches every copy",
            Self::NoEffect => "a refused write has no effect, and an unknown one all or none",
            Self::AtMostOnce => "a request takes effect at most once, and a repeat gets the first answer",
            Self::Serializable => "the values that clients saw fit one serial order",
            Self::Positions => "each transaction saw exactly the updates up to its position",
            Self::Versions => "_version rises by one with each change, and is never reused",
            Self::Feed => "every node exposes the same gap-free prefix of changes, in commit order",
            Self::Monotonic => "a connection never goes back unwarned, and a write runs at its site's present",
            Self::HonestLag => "lag is never understated, and max_lag and after are kept",
            Self::RefusedAfterCut => "a write that needs an unreachable site or majority is refused",
            Self::DocumentedErrors => "every failure is a documented one, and no node keeps silent",
            Self::Schema => "a schema change is in force everywhere or nowhere",
            Self::Indexes => "indexes, joins and added columns give the answers of their position",
            Self::Unique => "no two of an owner's rows ever share a UNIQUE value",
            Self::Counters => "counters and predicates give the answers of their position, in either lane",
            Self::Cancel => "a cancel request ends its statement promptly, and no other",
            Self::Progress => "what a fault does not touch goes on, and all recovers afterwards",
        }
    }
}

impl Verdict {
    /// Holds one observation to a promise. `explain` is called only if it is broken.
    fn require(&mut self, promise: Promise, kept: bool, time: Time, explain: impl FnOnce() -> String) {
        self.checked[promise as usize] += 1;
        if !kept {
            self.anomalies.push(Anomaly { promise, time, explanation: explain() });
        }
    }
}
