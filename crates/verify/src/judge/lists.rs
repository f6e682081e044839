//! What the lists alone show: each row has one history, made only of writes that may have committed, and none is lost.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::history::{Fate, History, Key};
use super::{Promise, Verdict};
use crate::record::{Action, Attempt, Id, Purpose, is_deletable};

/// A row from its creation to its deletion, named by its key and its first writer.
pub type Life = (Key, Id);

/// The writers of each life in order, ending with its deleter if that is known.
pub type Lists = BTreeMap<Life, Vec<Id>>;

pub fn check(history: &History, verdict: &mut Verdict) -> Lists {
    let mut sightings: Vec<_> = history.record.attempts.iter().flat_map(sightings).collect();
    sightings.sort_by_key(|sighting| std::cmp::Reverse(sighting.list.len()));
    let mut longest: BTreeMap<Life, &Sighting> = BTreeMap::new();
    let mut forked = BTreeSet::new();
    for sighting in &sightings {
        // A row that is never deleted has one life, whoever seems to have begun it.
        let life = (sighting.key, if is_deletable(sighting.key.1) { sighting.list[0] } else { 0 });
        let fullest = *longest.entry(life).or_insert(sighting);
        let fits = fullest.list.starts_with(&sighting.list) || !forked.insert(life);
        verdict.require(Promise::Serializable, fits, sighting.by.end, || {
            let (one, other) = (history.describe(fullest.by), history.describe(sighting.by));
            let key = history.key(sighting.key);
            format!("{key} has two histories. {one} saw {:?}, but {other} saw {:?}.", fullest.list, sighting.list)
        });
    }
    longest.values().for_each(|sighting| check_writers(history, sighting, verdict));
    check_final_reads(history, &sightings, verdict);
    longest.into_values().map(|sighting| ((sighting.key, sighting.list[0]), sighting.list.clone())).collect()
}

struct Sighting<'a> {
    key: Key,
    list: Vec<Id>,
    by: &'a Attempt,
}

fn sightings(by: &Attempt) -> impl Iterator<Item = Sighting<'_>> {
    by.answers().flat_map(move |(step, rows)| {
        let deleter = matches!(step.action, Action::Delete { .. }).then_some(by.request.id);
        let list = move |items: &[Id]| items.iter().copied().chain(deleter).collect();
        rows.iter().map(move |row| Sighting { key: (step.fragment, row.key), list: list(&row.items), by })
    })
}

fn check_writers(history: &History, Sighting { key, list, by }: &Sighting, verdict: &mut Verdict) {
    let mut met = HashSet::new();
    for &id in list {
        let seen = || format!("{} saw {list:?} in {}", history.describe(by), history.key(*key));
        let possible = history.transactions.get(&id).is_some_and(|writer| {
            let mut written =
                writer.request.steps.iter().filter_map(|step| Some((step.fragment, step.action.written_key()?)));
            writer.fate != Fate::Refused && written.any(|written| written == *key)
        });
        verdict.require(Promise::NoEffect, possible, by.end, || {
            format!("{}, but {} must have had no effect on it.", seen(), history.describe_id(id))
        });
        verdict.require(Promise::AtMostOnce, met.insert(id), by.end, || {
            format!("{}, so {} took effect twice.", seen(), history.describe_id(id))
        });
    }
}

/// Every append of a transaction that was acknowledged, or that anybody saw, must be at every node in the end.
fn check_final_reads(history: &History, sightings: &[Sighting], verdict: &mut Verdict) {
    let seen: HashSet<Id> = sightings.iter().flat_map(|sighting| sighting.list.iter().copied()).collect();
    let mut due: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, transaction) in &history.transactions {
        let promise = match transaction.fate {
            Fate::Committed => Promise::Durable,
            Fate::Unknown if seen.contains(id) => Promise::NoEffect,
            Fate::Unknown | Fate::Refused => continue,
        };
        for (fragment, key) in transaction.appends().into_iter().filter(|(_, key)| !is_deletable(*key)) {
            due.entry(fragment).or_default().push((key, *id, promise));
        }
    }
    let mut reported = HashSet::new();
    for last in history.record.attempts.iter().filter(|attempt| attempt.request.purpose == Purpose::Final) {
        for (step, rows) in last.answers() {
            let held: HashSet<_> = rows.iter().flat_map(|row| row.items.iter().map(|id| (row.key, *id))).collect();
            for &(key, id, promise) in due.get(&step.fragment).into_iter().flatten() {
                let kept = held.contains(&(key, id)) || !reported.insert(id);
                verdict.require(promise, kept, history.transactions[&id].decisive().end, || {
                    let (key, node) = (history.key((step.fragment, key)), history.node(last.node));
                    format!(
                        "{} took effect, but in the end its append to {key} is not at {node}.",
                        history.describe_id(id)
                    )
                });
            }
        }
    }
}
