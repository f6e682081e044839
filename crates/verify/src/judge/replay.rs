//! Runs every committed transaction again in position order, on a map, and compares each answer.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::history::{Fate, History, Key, Transaction};
use super::versions::Bases;
use super::{Promise, Verdict};
use crate::record::{Action, Attempt, Change, FragmentIndex, Id, Row, Step};

/// What the replay did, for the change feed to be compared with.
#[derive(Default)]
pub struct Replayed {
    /// In position order, each with its writer. They have no `seq`.
    pub changes: BTreeMap<FragmentIndex, Vec<(Id, Change)>>,
    /// Rows whose state is not known, after an anomaly that has been reported. It would only be repeated.
    pub spoiled: HashSet<Key>,
}

pub fn check(history: &History, bases: &Bases, verdict: &mut Verdict) -> Replayed {
    let mut replay =
        Replay { history, bases, rows: BTreeMap::new(), buried: HashMap::new(), done: Replayed::default() };
    replay.spoil_unplaced(verdict);
    let placed = history.transactions.values().filter_map(|transaction| {
        // One without an answer has a position only because the feed shows its write.
        let reads_only = transaction.answered.is_some_and(|attempt| !attempt.wrote());
        Some(Placed { position: transaction.position?, reads_only, transaction })
    });
    let mut placed: Vec<_> = placed.collect();
    placed.sort_by_key(|placed| (placed.position, placed.reads_only));
    let writers: Vec<_> = placed.iter().filter(|placed| !placed.reads_only).collect();
    for pair in writers.windows(2) {
        let (one, other) = (pair[0].transaction.decisive(), pair[1].transaction.decisive());
        verdict.require(Promise::Positions, pair[0].position != pair[1].position, other.end, || {
            format!(
                "Two writers share {}: {} and {}.",
                pair[0].position,
                history.describe(one),
                history.describe(other)
            )
        });
    }
    for Placed { position, transaction, .. } in placed {
        replay.run(transaction, position, verdict);
    }
    replay.done
}

/// A transaction in the serial order. One that only reads comes after the writer whose position it shares.
struct Placed<'a> {
    position: &'a str,
    reads_only: bool,
    transaction: &'a Transaction<'a>,
}

struct Replay<'a> {
    history: &'a History<'a>,
    bases: &'a Bases,
    rows: BTreeMap<Key, Vec<Id>>,
    /// For each fragment with a deletion, the least that each deleted key's last version can have been.
    buried: HashMap<FragmentIndex, HashMap<i32, i64>>,
    done: Replayed,
}

impl Replay<'_> {
    /// A write that took effect at no known position cannot be replayed.
    fn spoil_unplaced(&mut self, verdict: &mut Verdict) {
        let rows = self.history.record.attempts.iter().flat_map(Attempt::answers).flat_map(|(_, rows)| rows);
        let seen: HashSet<Id> = rows.flat_map(|row| row.items.iter().copied()).collect();
        for (id, transaction) in self.history.transactions.iter().filter(|(_, known)| known.position.is_none()) {
            let happened =
                seen.contains(id) || (transaction.fate == Fate::Committed && !transaction.appends().is_empty());
            // If the run was cut short, so were the feeds, and any unknown write may have happened unseen.
            let complete = self.history.record.complete;
            if happened || (!complete && transaction.fate == Fate::Unknown) {
                let steps = transaction.request.steps.iter();
                self.done.spoiled.extend(steps.filter_map(|step| Some((step.fragment, step.action.written_key()?))));
                let attempt = transaction.decisive();
                verdict.require(Promise::Feed, !complete, attempt.end, || {
                    format!("{} took effect, but no change feed shows it.", self.history.describe(attempt))
                });
            }
        }
    }

    fn run(&mut self, transaction: &Transaction, position: &str, verdict: &mut Verdict) {
        let results = transaction.answered.and_then(Attempt::commit).map(|commit| &commit.results);
        for (index, step) in transaction.request.steps.iter().enumerate() {
            let answer = results.map(|results| results[index].as_slice());
            let expected = self.step(transaction, position, step, answer, verdict);
            if let Some(answer) = answer {
                self.compare(transaction.decisive(), step.fragment, &expected, answer, verdict);
            }
        }
    }

    /// Takes one step, and returns the rows that it should have answered with.
    fn step(
        &mut self,
        transaction: &Transaction,
        position: &str,
        &Step { fragment, action }: &Step,
        answer: Option<&[Row]>,
        verdict: &mut Verdict,
    ) -> BTreeMap<i32, Vec<Id>> {
        let id = transaction.request.id;
        let (key, op, returned) = match action {
            Action::Read { from, to, .. } => {
                return self
                    .rows
                    .range((fragment, from)..=(fragment, to))
                    .map(|(key, list)| (key.1, list.clone()))
                    .collect();
            }
            Action::CompareAndSet { key, version } if !self.has_version((fragment, key), version, answer) => {
                return BTreeMap::new();
            }
            Action::Append { key } | Action::CompareAndSet { key, .. } => {
                let created = !self.rows.contains_key(&(fragment, key));
                if created {
                    self.check_first_version(transaction.decisive(), (fragment, key), verdict);
                }
                let list = self.rows.entry((fragment, key)).or_default();
                list.push(id);
                (key, if created { "insert" } else { "update" }, list.clone())
            }
            Action::Delete { key } => {
                let Some(list) = self.rows.remove(&(fragment, key)) else { return BTreeMap::new() };
                let last = self.buried.entry(fragment).or_default().entry(key).or_default();
                *last = self.bases.get(&((fragment, key), list[0])).map_or(*last, |base| base - 1) + list.len() as i64;
                (key, "delete", list)
            }
        };
        let items = self.rows.get(&(fragment, key)).cloned().unwrap_or_default();
        let change = Change { seq: 0, position: position.to_owned(), op: op.to_owned(), key, items };
        self.done.changes.entry(fragment).or_default().push((id, change));
        BTreeMap::from([(key, returned)])
    }

    fn has_version(&self, key: Key, version: i64, answer: Option<&[Row]>) -> bool {
        let Some(list) = self.rows.get(&key) else { return false };
        match self.bases.get(&(key, list[0])) {
            Some(base) => base + list.len() as i64 - 1 == version,
            None => answer.is_none_or(|rows| !rows.is_empty()),
        }
    }

    fn check_first_version(&self, creator: &Attempt, key: Key, verdict: &mut Verdict) {
        let Some(&base) = self.bases.get(&(key, creator.request.id)).filter(|_| !self.done.spoiled.contains(&key))
        else {
            return;
        };
        let deletes_too = creator.request.steps.iter().any(|step| matches!(step.action, Action::Delete { .. }));
        let buried = self.buried.get(&key.0);
        let before = buried.and_then(|keys| keys.get(&key.1)).copied().unwrap_or(0);
        let nothing_deleted = buried.is_none() && !deletes_too && self.done.spoiled.is_empty();
        verdict.require(Promise::Versions, base > before && (base == 1 || !nothing_deleted), creator.end, || {
            let (creator, key) = (self.history.describe(creator), self.history.key(key));
            format!("{creator} made {key} with version {base}, when the highest that it ever had was {before}.")
        });
    }

    fn compare(
        &mut self,
        attempt: &Attempt,
        fragment: FragmentIndex,
        expected: &BTreeMap<i32, Vec<Id>>,
        answer: &[Row],
        verdict: &mut Verdict,
    ) {
        verdict.require(Promise::Positions, answer.is_sorted_by(|a, b| a.key < b.key), attempt.end, || {
            format!("{} got rows twice or out of order: {answer:?}.", self.history.describe(attempt))
        });
        let got: BTreeMap<_, _> = answer.iter().map(|row| (row.key, &row.items)).collect();
        for &key in got.keys().chain(expected.keys().filter(|key| !got.contains_key(key))) {
            let (got, expected) = (got.get(&key).copied(), expected.get(&key));
            let same = got == expected || !self.done.spoiled.insert((fragment, key));
            verdict.require(Promise::Positions, same, attempt.end, || {
                self.explain(attempt, (fragment, key), got, expected)
            });
        }
    }

    fn explain(&self, attempt: &Attempt, key: Key, got: Option<&Vec<Id>>, expected: Option<&Vec<Id>>) -> String {
        let words = |list: Option<&Vec<Id>>| list.map_or("no row".to_owned(), |list| format!("{list:?}"));
        let only_in = |one: Option<&Vec<Id>>, other: Option<&Vec<Id>>| {
            one?.iter().copied().find(|id| other.is_none_or(|other| !other.contains(id)))
        };
        let missed = only_in(expected, got).map(|id| format!("\nIt missed {}.", self.history.describe_id(id)));
        let extra =
            only_in(got, expected).map(|id| format!("\nIt should not have seen {}.", self.history.describe_id(id)));
        format!(
            "{} got {} for {}, but the updates up to its position give {}.{}",
            self.history.describe(attempt),
            words(got),
            self.history.key(key),
            words(expected),
            missed.into_iter().chain(extra).collect::<String>()
        )
    }
}
