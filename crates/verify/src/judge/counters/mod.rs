//! Runs the counters' transactions again, one at a time in position order and on whole rows. Each must give the answers
//! that its client got, and make the changes that the feeds show. So a predicate that missed a sell-out is found.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use super::history::{History, seconds};
use super::refusals::may_lack_answer;
use super::{Promise, Verdict, is_excusable};
use crate::counters::{Counter, CounterAction, CounterAttempt, CounterChange, CounterFeed, STOCK, first_count};
use crate::record::{FragmentIndex, Id, Outcome};

type Key = (FragmentIndex, i64);
type Rows = BTreeMap<Key, Counter>;
/// None for a delete.
type Effects = BTreeMap<Key, Option<Counter>>;
type Requests<'a> = BTreeMap<Id, Vec<&'a CounterAttempt>>;

/// What stands at one position.
#[derive(Default)]
struct Turn<'a> {
    effects: Effects,
    attempts: Vec<&'a CounterAttempt>,
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let record = history.record;
    let mut requests = Requests::new();
    for attempt in &record.counter_attempts {
        requests.entry(attempt.id).or_default().push(attempt);
        if let Some(code) = attempt.outcome.code() {
            let is_due = match code {
                "lost" | "silent" => may_lack_answer(history, code, attempt.node, attempt.start..attempt.end),
                "40001" => attempt.writes_back,
                _ => is_excusable(code),
            };
            verdict.require(Promise::DocumentedErrors, is_due, attempt.end, || {
                format!("{} failed in a way that is not documented for it.", describe(history, attempt))
            });
        }
    }
    check_present(history, verdict);
    if !record.complete {
        return;
    }
    let feeds = agreed_feeds(history, verdict);
    if !record.layout.has_whole_feeds(&record.layout.counters, feeds.iter().map(|feed| feed.fragment)) {
        return verdict.not_replayed.push(Promise::Counters);
    }
    let mut turns: BTreeMap<&str, Turn> = BTreeMap::new();
    for CounterFeed { fragment, changes, .. } in feeds {
        for CounterChange { position, key, row, .. } in changes {
            turns.entry(position).or_default().effects.insert((*fragment, *key), *row);
        }
    }
    for attempt in &record.counter_attempts {
        attempt.position().into_iter().for_each(|position| turns.entry(position).or_default().attempts.push(attempt));
    }
    check_fates(history, &requests, &turns, verdict);
    replay(history, &requests, &turns, verdict);
}

/// One feed of each fragment. Every node must have shown the same.
fn agreed_feeds<'a>(history: &History<'a>, verdict: &mut Verdict) -> Vec<&'a CounterFeed> {
    let (mut agreed, end) = (BTreeMap::new(), history.record.counter_attempts.last().map_or(0, |it| it.end));
    for feed in &history.record.counter_feeds {
        let (first, changes) = (*agreed.entry(feed.fragment).or_insert(feed), &feed.changes);
        let name = || format!("The feed of {} at {}", fragment_name(history, feed.fragment), history.node(feed.node));
        let is_in_order =
            changes.iter().map(|it| it.seq).eq(1..=changes.len() as u64) && changes.is_sorted_by_key(|it| &it.position);
        verdict.require(Promise::Feed, is_in_order, end, || format!("{} has a gap, or is out of order.", name()));
        verdict.require(Promise::Feed, *changes == first.changes, end, || {
            format!("{} differs from that at {}.", name(), history.node(first.node))
        });
    }
    agreed.into_values().collect()
}

/// A write stands after all that its site had acknowledged, in either lane.
fn check_present(history: &History, verdict: &mut Verdict) {
    for site in 0..history.layout.sites.len() {
        let writes = history.record.counter_attempts.iter().filter(|it| it.added_to().next().is_some());
        let mut writes: Vec<_> =
            writes.filter(|it| history.site_of(it.node) == site && it.position().is_some()).collect();
        writes.sort_by_key(|write| write.end);
        let mut rising: Vec<&CounterAttempt> = Vec::new();
        for write in writes {
            let before = rising[..rising.partition_point(|earlier| earlier.end < write.start)].last();
            let missed = before.filter(|earlier| !write.repeat && earlier.position() > write.position());
            verdict.require(Promise::Monotonic, missed.is_none(), write.end, || {
                let missed = describe(history, missed.expect("it is broken"));
                format!("{} stands before {missed}, which its site had acknowledged.", describe(history, write))
            });
            if rising.last().is_none_or(|highest| highest.position() < write.position()) {
                rising.push(write);
            }
        }
    }
}

/// The feeds agree with what each writer's client was told.
fn check_fates(history: &History, requests: &Requests, turns: &BTreeMap<&str, Turn>, verdict: &mut Verdict) {
    let mut positions: BTreeMap<Id, Vec<&str>> = BTreeMap::new();
    for (position, turn) in turns {
        turn.writer().into_iter().for_each(|writer| positions.entry(writer).or_default().push(position));
    }
    for (id, attempts) in requests.iter().filter(|(_, attempts)| attempts[0].added_to().next().is_some()) {
        let (positions, first) = (positions.get(id).map_or(&[][..], Vec::as_slice), attempts[0]);
        let mut require = |promise, kept, attempt: &CounterAttempt| {
            verdict.require(promise, kept, attempt.end, || {
                format!("{} is in the feeds at {positions:?}.", describe(history, attempt))
            });
        };
        require(Promise::AtMostOnce, positions.len() <= 1, first);
        if attempts.iter().all(|attempt| matches!(attempt.outcome, Outcome::Refused { .. })) {
            require(Promise::NoEffect, positions.is_empty(), first);
        }
        for attempt in attempts.iter().filter(|attempt| attempt.outcome.code().is_none()) {
            require(
                Promise::Durable,
                positions.iter().any(|&at| attempt.position().is_none_or(|told| told == at)),
                attempt,
            );
        }
    }
}

fn replay(history: &History, requests: &Requests, turns: &BTreeMap<&str, Turn>, verdict: &mut Verdict) {
    let mut rows = Rows::new();
    let check_answer = |attempt: &CounterAttempt, rows: &Rows, verdict: &mut Verdict| {
        let (expected, _) = run(attempt, rows);
        verdict.require(
            Promise::Counters,
            relied_on(history, attempt, &expected) == relied_on(history, attempt, &attempt.results),
            attempt.end,
            || {
                format!(
                    "{} got {:?}, but its position gives {expected:?}.",
                    describe(history, attempt),
                    attempt.results
                )
            },
        );
    };
    for (position, turn) in turns {
        let (writes, reads): (Vec<&CounterAttempt>, _) =
            turn.attempts.iter().partition(|it| it.added_to().next().is_some());
        writes.into_iter().for_each(|attempt| check_answer(attempt, &rows, verdict));
        if !turn.effects.is_empty() {
            let writer = turn.writer().and_then(|id| requests.get(&id)).map(|attempts| attempts[0]);
            let expected = writer.map(|attempt| run(attempt, &rows).1);
            verdict.require(
                Promise::Counters,
                expected.as_ref() == Some(&turn.effects),
                writer.map_or(0, |it| it.end),
                || {
                    let writer = writer.map_or("Nobody".into(), |attempt| describe(history, attempt));
                    format!(
                        "{writer} made the changes {:?} at {position}, but should have made {expected:?}.",
                        turn.effects
                    )
                },
            );
        }
        apply(&turn.effects, &mut rows);
        reads.into_iter().for_each(|attempt| check_answer(attempt, &rows, verdict));
    }
}

/// What is promised of an attempt's `results`.
fn relied_on(history: &History, attempt: &CounterAttempt, results: &[Vec<Vec<i64>>]) -> Vec<Vec<Vec<i64>>> {
    let mut results = results.to_vec();
    for (rows, &(fragment, _)) in results.iter_mut().zip(&attempt.steps) {
        if attempt.writes_back && history.layout.counters[fragment].table == STOCK {
            rows.iter_mut().filter_map(|row| row.get_mut(1)).for_each(|free| *free = free.signum());
        }
    }
    results
}

/// The answers and the changes of a transaction that runs on `before`.
fn run(attempt: &CounterAttempt, before: &Rows) -> (Vec<Vec<Vec<i64>>>, Effects) {
    let (mut results, mut effects) = (Vec::new(), Effects::new());
    for &(fragment, action) in &attempt.steps {
        let get = |key| effects.get(&(fragment, key)).copied().unwrap_or(before.get(&(fragment, key)).copied());
        let show =
            |key, row: Option<Counter>| row.map(|row| vec![key, row.free, row.writer as i64]).into_iter().collect();
        results.push(match action {
            CounterAction::AtLeast { from, to, free } => {
                (from..=to).filter(|&key| get(key).is_some_and(|row| row.free >= free)).map(|key| vec![key]).collect()
            }
            CounterAction::Read { key } => show(key, get(key)),
            CounterAction::Look { from, to } => (from..=to).filter_map(|key| Some(vec![key, get(key)?.free])).collect(),
            CounterAction::Add { key, amount } => {
                let free = get(key).map_or(first_count(key), |row| (row.free + amount).max(0));
                let row = Some(Counter { free, writer: attempt.id });
                effects.insert((fragment, key), row);
                show(key, row)
            }
            CounterAction::Delete { key } => {
                let row = get(key);
                effects.extend(row.map(|_| ((fragment, key), None)));
                show(key, row)
            }
        });
    }
    (results, effects)
}

fn apply(effects: &Effects, rows: &mut Rows) {
    for (key, row) in effects {
        match row {
            Some(row) => rows.insert(*key, *row),
            None => rows.remove(key),
        };
    }
}

impl Turn<'_> {
    fn writer(&self) -> Option<Id> {
        self.effects.values().find_map(|row| Some(row.as_ref()?.writer))
    }
}

fn fragment_name(history: &History, fragment: FragmentIndex) -> String {
    let fragment = &history.layout.counters[fragment];
    format!("{}/{}", fragment.table, fragment.owner)
}

pub(super) fn describe(history: &History, attempt: &CounterAttempt) -> String {
    let steps =
        attempt.steps.iter().map(|(fragment, action)| format!("{action:?} of {}", fragment_name(history, *fragment)));
    let outcome = match &attempt.outcome {
        Outcome::Committed(_) => format!("committed at {}", attempt.position().unwrap_or("an unknown position")),
        Outcome::Refused { code, message } => format!("refused with {code} {message:?}"),
        Outcome::Unknown { code } => format!("outcome unknown, {code}"),
    };
    let (node, start, end) = (history.node(attempt.node), seconds(attempt.start), seconds(attempt.end));
    format!("T{} (at {node}, {start} to {end}: {}; {outcome})", attempt.id, steps.collect::<Vec<_>>().join(", "))
}
