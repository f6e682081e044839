//! Decides which requests committed, and checks that against what their clients were told.
//!
//! A request that changes anything leaves its number in some row's `tx`, and the feed keeps that even if the row is
//! later overwritten. So a request whose outcome is unknown either is in the feed, which gives its position, or had no
//! effect, and then it does not matter whether it committed.

use std::collections::{BTreeSet, HashMap};

use super::{Anomalies, Commit};
use crate::feed::Feeds;
use crate::history::{Outcome, Record};
use crate::script::{DRAWN, Effect, Position};
use crate::wire::Reply;

/// Refusals that any request may meet, because of a fault, a busy machine or a small memory budget.
const PASSING_ERRORS: [&str; 7] = ["55T01", "55T02", "53T01", "53200", "57014", "57P01", "57P03"];

pub fn resolve<'a>(records: &'a [Record], feeds: &'a Feeds, anomalies: &mut Anomalies) -> Vec<Commit<'a>> {
    let mut stamps: HashMap<i64, BTreeSet<&Position>> = HashMap::new();
    for change in feeds.values().flatten() {
        if let Some(request) = change.new_row["tx"].as_i64() {
            stamps.entry(request).or_default().insert(&change.position);
        }
    }
    let mut commits = Vec::new();
    for record in records {
        let in_feed = stamps.remove(&record.request.number).unwrap_or_default();
        check_errors(record, anomalies);
        commits.extend(resolve_one(record, &in_feed, anomalies));
    }
    commits
}

fn resolve_one<'a>(
    record: &'a Record,
    in_feed: &BTreeSet<&'a Position>,
    anomalies: &mut Anomalies,
) -> Option<Commit<'a>> {
    let outcomes = || record.attempts.iter().map(|attempt| &attempt.outcome);
    let is_acknowledged = outcomes().any(|one| matches!(one, Outcome::Committed { .. } | Outcome::AlreadyCommitted(_)));
    let has_written = !in_feed.is_empty();
    let positions: BTreeSet<_> = outcomes().filter_map(Outcome::position).chain(in_feed.iter().copied()).collect();
    let mut before_first_commit = outcomes().take_while(|outcome| !outcome.may_have_taken_effect());

    let anomaly = if record.reuses_id_of.is_some() && (is_acknowledged || has_written) {
        Some("another statement under a used request id was not refused")
    } else if before_first_commit.any(|outcome| matches!(outcome, Outcome::AlreadyCommitted(_))) {
        Some("a request that had only been refused was said to have committed")
    } else if has_written && !outcomes().any(Outcome::may_have_taken_effect) {
        Some("a request that was refused or rolled back took effect")
    } else if is_acknowledged && record.request.always_stamps && !has_written {
        Some("an acknowledged write is lost")
    } else if positions.len() > 1 {
        Some("a request committed at two positions")
    } else {
        None
    };
    if let Some(kind) = anomaly {
        anomalies.add(kind, format_args!("{record}\n    the feed has it at {in_feed:?}"));
    }
    // After an anomaly the replay follows the feed, so that one defect is not reported again for each later request.
    let position = in_feed.first().or(positions.first().filter(|_| anomaly.is_none()))?;
    Some(Commit { record, position, has_written })
}

/// No value of the sequence may be told twice, except that a repeat under a request id gets its first answer again.
pub fn check_drawn_values(records: &[Record], anomalies: &mut Anomalies) {
    let mut told = HashMap::<_, &Record>::new();
    for record in records {
        for attempt in &record.attempts {
            let Outcome::Committed { replies, .. } = &attempt.outcome else { continue };
            let mut in_answer = BTreeSet::new();
            let rows = replies.iter().filter_map(|reply| if let Reply::Row(row) = reply { Some(row) } else { None });
            for value in rows.flatten().flatten().filter(|value| value.starts_with(DRAWN)) {
                let earlier: &Record = told.entry(value).or_insert(record);
                if !in_answer.insert(value) || earlier.request.number != record.request.number {
                    anomalies.add("a sequence gave a value twice", format_args!("{value}: {earlier}\n{record}"));
                }
            }
        }
    }
}

fn check_errors(record: &Record, anomalies: &mut Anomalies) {
    let request = &record.request;
    for (index, attempt) in record.attempts.iter().enumerate() {
        let Outcome::Refused(error) = &attempt.outcome else { continue };
        let is_declared = request.statements().any(|statement| statement.errors.contains(&error.code.as_str()));
        let fits = match error.code.as_str() {
            "40001" => !request.is_one_piece(),
            // Those have a judge of their own.
            code if request.is_forwarded && super::guests::CODES.contains(&code) => true,
            "55T03" => is_declared && request.effect() > Effect::Reads,
            "55T06" => record.reuses_id_of.is_some(),
            // The first attempt may have been sent with `tidemark.at` set.
            "25006" => index == 0 && request.has_id && request.can_write(),
            code => is_declared || PASSING_ERRORS.contains(&code),
        };
        if !fits {
            anomalies.add("an error that does not fit its request", record);
        }
    }
}
