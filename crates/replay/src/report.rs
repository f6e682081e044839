//! Prints what a run covered, and what it found.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Attempt, Outcome, Record};
use crate::judge::{Anomalies, Commit};

pub fn print_coverage(records: &[Record], commits: &[Commit]) {
    let attempts = records.iter().flat_map(|record| &record.attempts);
    print_counts("attempts", attempts.map(|attempt| attempt.outcome.name()));
    let forwarded = records.iter().filter(|record| record.request.is_forwarded && record.request.can_write());
    print_counts("forwarded attempts", forwarded.flat_map(|it| &it.attempts).map(|attempt| attempt.outcome.name()));
    print_counts("replayed, by style", commits.iter().map(|commit| commit.record.request.style));
    let kinds = |commit: &Commit| BTreeSet::from_iter(commit.record.request.statements().map(|one| one.kind));
    print_counts("replayed, by kind", commits.iter().flat_map(kinds).filter(|kind| !kind.is_empty()));
    let is_booking = |commit: &&Commit| commit.record.request.statements().map(|one| one.kind).eq(["book"]);
    let bookings = commits.iter().filter(is_booking).filter_map(|commit| commit.record.attempts.first());
    let wait = |attempt: &Attempt| match attempt.outcome {
        Outcome::Committed { was_local, .. } => Some(if was_local { "local" } else { "waited for another site" }),
        _ => None,
    };
    print_counts("bookings sent alone", bookings.filter_map(wait));
    let is_unheard = |commit: &&Commit| commit.record.attempts.iter().all(|one| one.outcome.position().is_none());
    let is_repeat = |commit: &&Commit| {
        let earlier = commit.record.attempts.iter().rev().skip(1);
        earlier.map(|attempt| &attempt.outcome).any(Outcome::may_have_taken_effect)
    };
    eprintln!(
        "replayed {} transactions: {} wrote, {} were repeated under their ids, and {} were known only from the feed",
        commits.len(),
        commits.iter().filter(|commit| commit.has_written).count(),
        commits.iter().filter(is_repeat).count(),
        commits.iter().filter(is_unheard).count(),
    );
}

/// One wrong write makes many later answers differ, so the first case of each kind tells the most.
pub fn print_anomalies(anomalies: &Anomalies, cases_max: usize) {
    for (kind, cases) in &anomalies.0 {
        eprintln!("\nANOMALY, {} times: {kind}", cases.len());
        cases.iter().take(cases_max).for_each(|case| eprintln!("  {case}"));
    }
}

fn print_counts<'a>(title: &str, names: impl Iterator<Item = &'a str>) {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_insert(0) += 1);
    eprintln!("{title}: {}", Vec::from_iter(counts.iter().map(|(name, count)| format!("{name} {count}"))).join(", "));
}
