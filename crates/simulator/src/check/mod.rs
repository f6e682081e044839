//! The checkers, one concern each. They know the promises and what clients saw, and nothing of how the core works.

mod disks;
mod effects;
mod feed;
mod freshness;
mod members;
mod model;
mod refusals;
mod replaced_rows;
mod replay;
mod rows;
mod schema;
mod sizes;
pub(crate) mod standby;

use std::fmt;
use std::time::Duration;

pub(crate) use members::Members;
use tidemark_base::{Plan, SiteId};

use crate::coverage::Coverage;
use crate::history::History;
use crate::retiring::Remains;

/// A broken promise.
#[derive(Clone)]
pub struct Violation {
    pub concern: Concern,
    pub words: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    /// Every transaction saw exactly the writes at lower positions, and no two writers share one.
    Serializability,
    /// Changes to the schema are ordered, and no transaction runs under an older one than it may.
    Schema,
    /// `_version` counts as promised.
    Versions,
    /// What was acknowledged was on a majority of disks, and is never lost.
    Durability,
    /// What was refused has no effect, and nothing takes effect twice.
    Effects,
    /// A transaction is no older than it was promised to be, or than it was told it was.
    Freshness,
    /// Change feeds have no gaps, and are the same at every copy.
    Feed,
    /// A site uses only the rows that it holds, and writes only those that it owns.
    Ownership,
    /// A site's nodes agree, and one that restarts neither votes nor answers early.
    Membership,
    /// Comparing copies finds a row that has changed, and raises no other alarm.
    Comparison,
    /// The core keeps its side of its contract with drivers.
    Contract,
    /// No log entry is much larger than the bounds allow, however large the transactions are.
    Size,
    /// No node stops of its own accord.
    Stopped,
    /// Reads go on through faults, and writes that cannot are refused in time.
    Availability,
    /// Once the faults end, the cluster gets well.
    Progress,
}

impl Violation {
    pub fn new(concern: Concern, words: String) -> Self {
        Self { concern, words }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.concern, self.words)
    }
}

/// The same words, as this is what a failed test prints.
impl fmt::Debug for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Returns a [`Violation`] of the concern, with the words that follow, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $concern:ident, $($words:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Violation::new($crate::Concern::$concern, format!($($words)+)));
        }
    };
}
pub(crate) use ensure;

/// Judges a whole run, in which the cluster has had any of `plans`. The first has every name.
/// `clock_error` is the most that two nodes' clocks have disagreed.
pub(crate) fn history(
    history: &History,
    plans: &[&Plan],
    remains: Option<&Remains>,
    clock_error: Duration,
    longest_trip: impl Fn(SiteId, SiteId) -> Duration,
    coverage: &mut Coverage,
) -> Result<(), Violation> {
    let placements = &Vec::from_iter(plans.iter().map(|plan| &plan.placement));
    effects::check(history, coverage)?;
    replay::check(history, placements, remains, clock_error, coverage)?;
    freshness::check(history, placements[0], clock_error)?;
    freshness::check_leads(history, plans, clock_error, longest_trip)?;
    replaced_rows::check(history, plans, remains)
}
