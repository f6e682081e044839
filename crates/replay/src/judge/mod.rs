//! Judges a run. `outcomes` decides what committed and where, `order` checks those positions against the promises of
//! the manual, and `replay` runs the commits on PostgreSQL in that order, with the refusals that `errors`
//! picks between them.

mod errors;
pub mod guests;
mod order;
mod outcomes;
mod postgres;
mod replay;

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::Result;

use crate::feed::Feeds;
use crate::history::Record;
use crate::script::Position;

/// A request that committed.
pub struct Commit<'a> {
    pub record: &'a Record,
    pub position: &'a Position,
    /// Whether the feed shows that it changed something.
    pub has_written: bool,
}

/// What went wrong: for each kind of anomaly, its cases in the order in which they were found.
#[derive(Default)]
pub struct Anomalies(pub BTreeMap<&'static str, Vec<String>>);

impl Anomalies {
    pub fn add(&mut self, kind: &'static str, case: impl Display) {
        self.0.entry(kind).or_default().push(case.to_string());
    }
}

/// Returns the commits that it replayed, in their order.
pub fn judge<'a>(records: &'a [Record], feeds: &'a Feeds, anomalies: &mut Anomalies) -> Result<Vec<Commit<'a>>> {
    let mut commits = outcomes::resolve(records, feeds, anomalies);
    // A transaction that changes nothing sees the write at its own position.
    commits.sort_by_key(|commit| (commit.position, !commit.has_written));
    outcomes::check_drawn_values(records, anomalies);
    order::check(&commits, anomalies);
    replay::replay(&commits, errors::refusals(records, &commits), feeds, anomalies)?;
    Ok(commits)
}

#[cfg(test)]
mod tests;
