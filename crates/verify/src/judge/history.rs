//! Gathers attempts into transactions, works out what became of each, and puts them into words.

use std::collections::{BTreeMap, HashMap};

use crate::record::{
    Action, Attempt, FragmentIndex, Id, Layout, NodeIndex, Outcome, Record, Request, SiteIndex, Step, Time,
};

/// A row's address.
pub type Key = (FragmentIndex, i32);

pub struct History<'a> {
    pub record: &'a Record,
    pub layout: &'a Layout,
    pub transactions: BTreeMap<Id, Transaction<'a>>,
}

pub struct Transaction<'a> {
    pub request: &'a Request,
    pub attempts: Vec<&'a Attempt>,
    /// What its client knows.
    pub fate: Fate,
    /// The first attempt that was acknowledged.
    pub answered: Option<&'a Attempt>,
    /// As its client was told, or else as the change feed shows.
    pub position: Option<&'a str>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Committed,
    Refused,
    Unknown,
}

pub const ALREADY_COMMITTED: &str = "55T05";

impl<'a> History<'a> {
    pub fn new(record: &'a Record) -> Self {
        let changes = record.feeds.iter().flat_map(|feed| &feed.changes);
        let in_feed: HashMap<_, _> =
            changes.filter_map(|change| Some((*change.items.last()?, change.position.as_str()))).collect();
        let mut attempts: BTreeMap<Id, Vec<&Attempt>> = BTreeMap::new();
        record.attempts.iter().for_each(|attempt| attempts.entry(attempt.request.id).or_default().push(attempt));
        let transactions =
            attempts.into_iter().map(|(id, attempts)| (id, Transaction::new(attempts, in_feed.get(&id))));
        Self { record, layout: &record.layout, transactions: transactions.collect() }
    }

    pub fn site_of(&self, node: NodeIndex) -> SiteIndex {
        self.layout.nodes[node].site
    }

    /// The site at which it writes, if it does.
    pub fn writer_of(&self, attempt: &Attempt) -> SiteIndex {
        attempt.request.forwarded_to.unwrap_or(self.site_of(attempt.node))
    }

    pub fn node(&self, node: NodeIndex) -> &str {
        &self.layout.nodes[node].name
    }

    pub fn fragment(&self, fragment: FragmentIndex) -> String {
        format!("{}/{}", self.layout.fragments[fragment].table, self.layout.fragments[fragment].owner)
    }

    pub fn key(&self, (fragment, key): Key) -> String {
        format!("{}/{key}", self.fragment(fragment))
    }

    /// Such as "T12 (at EAST-1, 3.201 s to 3.250 s: append ring/EAST/15; committed at 00ab)".
    pub fn describe(&self, attempt: &Attempt) -> String {
        let steps: Vec<_> = attempt.request.steps.iter().map(|step| self.step(step)).collect();
        let outcome = match (&attempt.outcome, attempt.view()) {
            (Outcome::Committed(_), Some(view)) => format!("committed at {}", view.position),
            (Outcome::Committed(_), None) => "committed".to_owned(),
            (Outcome::Refused { code, message }, _) => format!("refused with {code} {message:?}"),
            (Outcome::Unknown { code }, _) => format!("outcome unknown, {code}"),
        };
        let style = if attempt.request.in_one_piece() { "" } else { ", interactive" };
        let (id, node, start, end) =
            (attempt.request.id, self.node(attempt.node), seconds(attempt.start), seconds(attempt.end));
        format!("T{id} (at {node}{style}, {start} to {end}: {}; {outcome})", steps.join(", "))
    }

    pub fn describe_id(&self, id: Id) -> String {
        self.transactions.get(&id).map_or(format!("T{id} (which nobody sent)"), |known| self.describe(known.decisive()))
    }

    fn step(&self, &Step { fragment, action }: &Step) -> String {
        match action {
            Action::Read { from, to, .. } if from == to => format!("read {}", self.key((fragment, from))),
            Action::Read { from, to, .. } => format!("read {}..{to}", self.key((fragment, from))),
            Action::Append { key } => format!("append {}", self.key((fragment, key))),
            Action::CompareAndSet { key, version } => {
                format!("append {} if version {version}", self.key((fragment, key)))
            }
            Action::Delete { key } => format!("delete {}", self.key((fragment, key))),
        }
    }
}

impl<'a> Transaction<'a> {
    fn new(attempts: Vec<&'a Attempt>, position_in_feed: Option<&&'a str>) -> Self {
        let answered = attempts.iter().copied().find(|attempt| attempt.commit().is_some());
        let fate =
            if answered.is_some() || attempts.iter().any(|attempt| attempt.outcome.code() == Some(ALREADY_COMMITTED)) {
                Fate::Committed
            } else if attempts.iter().any(|attempt| matches!(attempt.outcome, Outcome::Unknown { .. })) {
                Fate::Unknown
            } else {
                Fate::Refused
            };
        let told = attempts.iter().find_map(|attempt| attempt.view()).map(|view| view.position.as_str());
        let position = told.or(position_in_feed.copied()).filter(|_| fate != Fate::Refused);
        Self { request: &attempts[0].request, attempts, fate, answered, position }
    }

    /// The attempt that tells most about it.
    pub fn decisive(&self) -> &'a Attempt {
        self.answered.unwrap_or(self.attempts[0])
    }

    /// The rows that it appends to if it commits.
    pub fn appends(&self) -> Vec<Key> {
        let steps = self.request.steps.iter().enumerate();
        let appended = steps.filter_map(|(index, step)| match step.action {
            Action::Append { key } => Some((step.fragment, key)),
            Action::CompareAndSet { key, .. } if !self.answered?.commit()?.results[index].is_empty() => {
                Some((step.fragment, key))
            }
            _ => None,
        });
        appended.collect()
    }
}

pub fn seconds(time: Time) -> String {
    format!("{:.3} s", time as f64 / 1e6)
}
