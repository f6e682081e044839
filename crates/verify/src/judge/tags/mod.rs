//! Replays the change feeds of the table of tags, and works out each answer without an index, from the rows as they stood
//! at its position. The lists show that feeds and positions can be trusted; this holds indexes and joins to them.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};

use super::history::{History, seconds};
use super::{Promise, Verdict, is_excusable};
use crate::record::{FragmentIndex, Outcome};
use crate::tags::{BUCKETS, FIRST_COLUMNS, TagAction, TagAttempt, TagChange, Tagged};

const UNIQUE_VIOLATION: &str = "23505";

/// By key.
type Rows = BTreeMap<i64, Tagged>;
type Answer = Vec<Vec<Option<i64>>>;
/// A fragment, a key, and the row that it then has.
type Effect = (FragmentIndex, i64, Option<Tagged>);

/// What stands at one position.
#[derive(Default)]
struct Turn<'a> {
    effects: Vec<Effect>,
    attempts: Vec<&'a TagAttempt>,
}

struct Replay<'a> {
    history: &'a History<'a>,
    fragments: Vec<Rows>,
    /// The defaults of the columns added so far.
    added: Vec<Option<i64>>,
    /// Those of columns that may have been added, at no known position. They are left out of every answer.
    unplaced: HashSet<Option<i64>>,
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let record = history.record;
    // A probe that had to start again may have recorded a feed twice.
    let feeds: BTreeMap<_, _> = record.tag_feeds.iter().map(|feed| (feed.fragment, &feed.changes)).collect();
    check_refusals(history, feeds.values().copied().flatten(), verdict);
    if !record.complete {
        return;
    }
    if !record.layout.has_whole_feeds(&record.layout.tags, feeds.keys().copied()) {
        return verdict.not_replayed.extend([Promise::Indexes, Promise::Unique]);
    }
    let mut turns: BTreeMap<&str, Turn> = BTreeMap::new();
    for (&fragment, changes) in &feeds {
        for TagChange { position, key, row } in *changes {
            turns.entry(position).or_default().effects.push((fragment, *key, *row));
        }
    }
    let mut replay = Replay {
        history,
        fragments: vec![Rows::new(); record.layout.tags.len()],
        added: vec![],
        unplaced: HashSet::new(),
    };
    for attempt in &record.tag_attempts {
        match &attempt.outcome {
            Outcome::Committed(commit) if let Some(view) = &commit.view => {
                turns.entry(&view.position).or_default().attempts.push(attempt)
            }
            Outcome::Refused { .. } => {}
            _ => replay
                .unplaced
                .extend(matches!(attempt.action, TagAction::AddColumn).then_some(Some(attempt.id as i64))),
        }
    }
    turns.into_iter().for_each(|(position, turn)| replay.pass(position, &turn, verdict));
}

fn check_refusals<'a>(history: &History, changes: impl Iterator<Item = &'a TagChange>, verdict: &mut Verdict) {
    let writers: HashSet<_> = changes.filter_map(|change| Some(change.row?.writer)).collect();
    for attempt in &history.record.tag_attempts {
        let Outcome::Refused { code, .. } = &attempt.outcome else { continue };
        let is_conflict = code == UNIQUE_VIOLATION && matches!(attempt.action, TagAction::Put { .. });
        verdict.require(Promise::DocumentedErrors, is_conflict || is_excusable(code), attempt.end, || {
            format!("{} failed with {code}, which is not documented for it.", describe(history, attempt))
        });
        verdict.require(Promise::NoEffect, !writers.contains(&(attempt.id as i64)), attempt.end, || {
            format!("{} was refused with {code}, but the feed has its write.", describe(history, attempt))
        });
    }
}

impl Replay<'_> {
    /// Whoever changed something at a position saw what stood before it. Whoever did not saw the change too.
    fn pass(&mut self, position: &str, turn: &Turn, verdict: &mut Verdict) {
        let changed = |attempt: &&TagAttempt| match attempt.action {
            TagAction::Put { .. } | TagAction::Claim { .. } | TagAction::Release { .. } => !attempt.rows.is_empty(),
            action => matches!(action, TagAction::AddColumn),
        };
        let (writers, readers): (Vec<_>, Vec<_>) = turn.attempts.iter().copied().partition(changed);
        for writer in writers {
            let effect = self.judge(writer, position, verdict);
            verdict.require(Promise::Indexes, turn.effects == effect.as_slice(), writer.end, || {
                format!(
                    "{} should have changed {effect:?} at {position}, but the feed has {:?}.",
                    describe(self.history, writer),
                    turn.effects
                )
            });
            self.added.extend(matches!(writer.action, TagAction::AddColumn).then_some(Some(writer.id as i64)));
        }
        for &(fragment, key, row) in &turn.effects {
            let rows = &mut self.fragments[fragment];
            rows.remove(&key);
            let Some(row) = row else { continue };
            let (rival, time) = (holder(rows, row.tag), turn.attempts.first().map_or(0, |attempt| attempt.end));
            verdict.require(Promise::Unique, rival.is_none(), time, || {
                let owner = &self.history.layout.tags[fragment].owner;
                format!(
                    "At {position}, T{} gave row {key} of {owner} tag {}, which {rival:?} had.",
                    row.writer, row.tag
                )
            });
            rows.insert(key, row);
        }
        readers.into_iter().for_each(|reader| _ = self.judge(reader, position, verdict));
    }

    /// Compares an attempt's answer, and returns what it should have changed.
    fn judge(&self, attempt: &TagAttempt, position: &str, verdict: &mut Verdict) -> Option<Effect> {
        let (expected, change) = self.expected(attempt);
        let placed = |row: &Vec<Option<i64>>| {
            let is_placed = |&(at, value): &(usize, &Option<i64>)| at < FIRST_COLUMNS || !self.unplaced.contains(value);
            row.iter().enumerate().filter(is_placed).map(|(_, value)| *value).collect()
        };
        let got: Answer = attempt.rows.iter().map(placed).collect();
        verdict.require(Promise::Indexes, got == expected, attempt.end, || {
            let at = got.iter().zip(&expected).take_while(|(got, expected)| got == expected).count();
            let (asker, got, expected) = (describe(self.history, attempt), got.get(at), expected.get(at));
            format!("{asker} got {got:?} as row {}, but the changes up to {position} give {expected:?}.", at + 1)
        });
        change.map(|(key, row)| (attempt.fragment, key, row))
    }

    fn expected(&self, attempt: &TagAttempt) -> (Answer, Option<(i64, Option<Tagged>)>) {
        let rows = &self.fragments[attempt.fragment];
        let whole = |(key, Tagged { tag, writer }): (i64, Tagged)| {
            [&[key, tag, writer % BUCKETS, writer].map(Some)[..], &self.added].concat()
        };
        let all = || rows.iter().map(|(&key, &row)| (key, row));
        let write = |key, tag| {
            let row = Tagged { tag, writer: attempt.id as i64 };
            (vec![whole((key, row))], Some((key, Some(row))))
        };
        match attempt.action {
            TagAction::Put { key, tag } => write(key, tag),
            TagAction::Claim { key, tag, unless_in } => {
                let taken =
                    rows.contains_key(&key) || holder(rows, tag).or(holder(&self.fragments[unless_in], tag)).is_some();
                if taken { (vec![], None) } else { write(key, tag) }
            }
            TagAction::Release { tag } => {
                holder(rows, tag).map_or((vec![], None), |held| (vec![whole(held)], Some((held.0, None))))
            }
            TagAction::ByTag { from, to } => {
                (all().filter(|(_, row)| (from..=to).contains(&row.tag)).map(whole).collect(), None)
            }
            TagAction::ByBucket { bucket } => {
                (all().filter(|(_, row)| bucket < 0 || row.writer % BUCKETS == bucket).map(whole).collect(), None)
            }
            TagAction::Join { from, to, other, left, .. } => {
                let join = |(key, row): (i64, Tagged)| {
                    let partner = holder(&self.fragments[other], row.tag);
                    let joined = vec![
                        Some(key),
                        Some(row.writer),
                        partner.map(|(key, _)| key),
                        partner.map(|(_, row)| row.writer),
                    ];
                    (left || partner.is_some()).then_some(joined)
                };
                (all().filter(|(_, row)| (from..=to).contains(&row.tag)).filter_map(join).collect(), None)
            }
            TagAction::AddColumn | TagAction::CreateIndex | TagAction::DropIndex => (vec![], None),
        }
    }
}

fn holder(rows: &Rows, tag: i64) -> Option<(i64, Tagged)> {
    rows.iter().find(|(_, row)| row.tag == tag).map(|(&key, &row)| (key, row))
}

fn describe(history: &History, TagAttempt { id, fragment, action, node, end, .. }: &TagAttempt) -> String {
    format!(
        "T{id} (at {}, until {}: {action:?} on the tags of {})",
        history.node(*node),
        seconds(*end),
        history.layout.tags[*fragment].owner
    )
}
