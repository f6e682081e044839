//! What a node has learnt of blocks that begin alike: whose late rows they go on to read exactly, and which of the site's own they
//! are shown and then write. With that a block can ask for its window before it is shown anything that would change meanwhile.
//!
//! The values differ from block to block, so a habit names owners and keys by the block's earlier reads. A booking's first statement
//! reads the berth plan of some port and voyage. It later reads the sailing of *that port*, and writes its own of *that voyage*.
//!
//! A wrong guess costs time, and never an answer.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_base::{Fragment, Moment, OwnerId, Summary, TableId};
use tidemark_core::CopiesRead;

use crate::forecast::BlockKind;

const KINDS_MAX: usize = 512;
const ROWS_MAX: usize = 4;
/// Blocks whose rows have not been busy for this long would win without a window, and then only those that write need wait.
const BUSY_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Habits(Mutex<FxHashMap<BlockKind, Record>>);

#[derive(Default)]
struct Record {
    habit: Habit,
    trust: Trust,
    /// Whether a habit with the same partners for all has proved wrong.
    have_partners_varied: bool,
    busy_until: Moment,
}

#[derive(Clone, Default)]
pub struct Habit {
    /// The block asks for its window once it has run this many calls, before the last is answered.
    pub calls: usize,
    /// See [`tidemark_core::Window::prelude`].
    pub prelude: u8,
    copies: Vec<(TableId, Owner, Option<Summary>)>,
    rows: Vec<(Row, Trust)>,
}

/// An earlier read is named by its call, and its place among that call's reads.
type Source = (usize, usize);

#[derive(Clone, Copy)]
enum Owner {
    Always(OwnerId),
    Of(Source),
}

#[derive(Clone, PartialEq)]
enum Row {
    Always(Bytes),
    /// In this fragment, with the rest of that read's key.
    Like(Fragment, Source),
}

#[derive(Clone, Copy, Default)]
struct Trust(u8);

/// The keys that a block has read, by call.
pub struct KeysRead<'a>(pub Vec<Vec<&'a Bytes>>);

/// What a block that writes has done, which a window would have suited.
pub struct Lesson<'a> {
    pub keys: KeysRead<'a>,
    /// Its reads that need a turn.
    pub copies: Vec<(Fragment, Option<&'a Summary>)>,
    /// The rows that it was shown, and has written.
    pub rows: Vec<&'a Bytes>,
    /// Whether any row that it was shown had just been changed.
    pub has_busy_rows: bool,
}

impl Habits {
    /// What a block of this kind will do, if it should ask for a window.
    pub fn of(&self, kind: BlockKind, now: Moment) -> Option<Box<Habit>> {
        let records = self.0.lock();
        let record = records.get(&kind).filter(|it| it.trust.is_enough() && now < it.busy_until)?;
        Some(Box::new(record.habit.clone()))
    }

    /// A block has ended for which a window would have been a needless wait, as one that only reads.
    pub fn note_needless(&self, kind: BlockKind) {
        self.0.lock().entry(kind).and_modify(|record| record.trust.lose(1));
    }

    pub fn learn(&self, kind: BlockKind, lesson: &Lesson, now: Moment) {
        let mut records = self.0.lock();
        if records.len() >= KINDS_MAX && !records.contains_key(&kind) {
            records.retain(|_, it| it.trust.is_enough() && now < it.busy_until);
            if records.len() > KINDS_MAX / 2 {
                records.clear();
            }
        }
        let record = records.entry(kind).or_default();
        if lesson.has_busy_rows {
            record.busy_until = now + BUSY_FOR;
        }
        let expected = record.habit.copies(&lesson.keys).unwrap_or_default();
        let is_right = lesson.copies.iter().all(|&(fragment, summary)| expected.covers(fragment, summary));
        record.trust.note(is_right);
        if record.trust.is_gone() {
            record.have_partners_varied |= record.habit.copies.iter().any(|it| matches!(it.1, Owner::Always(_)));
            (record.habit, record.trust) = (Habit::from(lesson, record.have_partners_varied), Trust(1));
        }
        record.habit.revise_rows(lesson);
        record.habit.prelude = lesson.prelude_after(record.habit.calls);
    }
}

impl Habit {
    /// The earlier a block asks, the less it has been shown. So a partner that its first call does not name is taken to be the
    /// same for all, unless they `have_varied`.
    fn from(lesson: &Lesson, have_varied: bool) -> Self {
        let mut calls = 1;
        let mut owner_of = |owner| {
            let source = lesson.keys.find(usize::MAX, |key| Fragment::of(key).owner == owner);
            let source = source.filter(|&(call, _)| call == 0 || have_varied);
            calls = calls.max(source.map_or(0, |(call, _)| call + 1));
            source.map_or(Owner::Always(owner), Owner::Of)
        };
        let copies = lesson.copies.iter().map(|&(it, summary)| (it.table, owner_of(it.owner), summary.cloned()));
        Self { copies: copies.collect(), calls, prelude: 0, rows: Vec::new() }
    }

    /// The copies that a block will read, which has read `keys` so far. `None` if those are not as usual.
    pub fn copies(&self, keys: &KeysRead) -> Option<CopiesRead> {
        let mut copies = CopiesRead::default();
        for (table, owner, summary) in &self.copies {
            let owner = match *owner {
                Owner::Always(owner) => owner,
                Owner::Of(source) => Fragment::of(keys.at(source)?).owner,
            };
            copies.add(Fragment { table: *table, owner }, summary.as_ref());
        }
        Some(copies)
    }

    /// The rows that it will be shown, and then write.
    pub fn rows(&self, keys: &KeysRead) -> Vec<Bytes> {
        self.rows.iter().filter(|(_, trust)| trust.is_enough()).filter_map(|(row, _)| row.key(keys)).collect()
    }

    fn revise_rows(&mut self, Lesson { keys, rows, .. }: &Lesson) {
        self.rows.retain_mut(|(row, trust)| {
            trust.note(row.key(keys).is_some_and(|key| rows.contains(&&key)));
            !trust.is_gone()
        });
        for &key in rows {
            if self.rows.len() < ROWS_MAX && self.rows.iter().all(|(row, _)| row.key(keys).as_ref() != Some(key)) {
                let source = keys.find(self.calls, |read| read[Fragment::BYTES..] == key[Fragment::BYTES..]);
                let row = source.map_or_else(|| Row::Always(key.clone()), |it| Row::Like(Fragment::of(key), it));
                self.rows.push((row, Trust(1)));
            }
        }
    }
}

impl Lesson<'_> {
    /// For a block that waits at the last of so many `calls`.
    fn prelude_after(&self, calls: usize) -> u8 {
        let first = |is_it: &dyn Fn(&Bytes) -> bool| self.keys.find(usize::MAX, is_it).map(|(call, _)| call);
        // A read that has found no row is not among the keys.
        let copies = self.copies.iter().map(|it| first(&|key| Fragment::of(key) == it.0).unwrap_or(0));
        let needs_window = copies.chain(first(&|key| self.rows.contains(&key))).min().unwrap_or(0);
        let [before, all] = [needs_window, self.keys.0.len()].map(|count| (count + 1).saturating_sub(calls));
        (100 * before / all.max(1)) as u8
    }
}

impl Row {
    fn key(&self, keys: &KeysRead) -> Option<Bytes> {
        match *self {
            Self::Always(ref key) => Some(key.clone()),
            Self::Like(fragment, source) => Some(fragment.key(&keys.at(source)?[Fragment::BYTES..])),
        }
    }
}

impl KeysRead<'_> {
    fn at(&self, (call, place): Source) -> Option<&Bytes> {
        self.0.get(call)?.get(place).copied()
    }

    /// The first among those of so many `calls`.
    fn find(&self, calls: usize, is_it: impl Fn(&Bytes) -> bool) -> Option<Source> {
        let mut by_call = self.0.iter().take(calls).enumerate();
        by_call.find_map(|(call, keys)| Some((call, keys.iter().position(|key| is_it(key))?)))
    }
}

impl Trust {
    /// It lasts through a run of blocks that find nothing to write.
    const MOST: u8 = 16;

    /// A guess stays only if it is right more than two times in three.
    fn note(&mut self, was_right: bool) {
        if was_right { self.0 = (self.0 + 1).min(Self::MOST) } else { self.lose(2) }
    }

    fn lose(&mut self, points: u8) {
        self.0 = self.0.saturating_sub(points);
    }

    fn is_enough(self) -> bool {
        self.0 >= 3
    }

    fn is_gone(self) -> bool {
        self.0 == 0
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::LayoutId;

    use super::*;

    const KIND: BlockKind = BlockKind::ANY;
    const HERE: u16 = 9;

    fn fragment(serial: u32, owner: u16) -> Fragment {
        Fragment { table: TableId { layout: LayoutId::PRIVATE, serial }, owner: OwnerId(owner) }
    }

    /// It reads a row of `first`, then the room at `partner`, and then writes a slot and its own room.
    fn keys(first: u16, partner: u16, voyage: u8, slot: u8) -> [Bytes; 4] {
        let [plan, onward, room] = [(1, first), (2, partner), (2, HERE)].map(|it| fragment(it.0, it.1).key(&[voyage]));
        [plan, onward, fragment(3, HERE).key(&[voyage, slot]), room]
    }

    fn teach(habits: &Habits, keys: [Bytes; 4], has_busy_rows: bool) {
        let (copies, rows) = (vec![(Fragment::of(&keys[1]), None)], vec![&keys[2], &keys[3]]);
        let keys = KeysRead(keys.iter().map(|key| vec![key]).collect());
        habits.learn(KIND, &Lesson { keys, copies, rows, has_busy_rows }, Moment(0));
    }

    /// After how many calls a block with these keys asks, for which owners' rows, and for which of its own.
    fn guess(habits: &Habits, keys: &[Bytes; 4]) -> Option<(usize, Vec<u16>, Vec<Bytes>)> {
        let habit = habits.of(KIND, Moment(0))?;
        let keys = KeysRead(keys.iter().take(habit.calls).map(|key| vec![key]).collect());
        Some((habit.calls, habit.copies(&keys)?.iter().map(|it| it.0.owner.0).collect(), habit.rows(&keys)))
    }

    #[test]
    fn the_partner_and_the_hot_row_follow_from_the_first_read() {
        let (habits, next) = (Habits::default(), keys(7, 7, 70, 7));
        (1..=3).for_each(|n| teach(&habits, keys(n.into(), n.into(), n, n), false));
        assert_eq!(guess(&habits, &next), None, "nobody else changes its rows");
        teach(&habits, keys(4, 4, 4, 4), true);
        assert_eq!(guess(&habits, &next), Some((1, vec![7], vec![next[3].clone()])));
        (0..2).for_each(|_| habits.note_needless(KIND));
        assert_eq!(guess(&habits, &next), None);
    }

    #[test]
    fn a_partner_that_the_first_read_does_not_name_is_the_usual_one_or_else_is_awaited_where_it_is_named() {
        let (habits, next) = (Habits::default(), keys(HERE, 7, 70, 7));
        (1..=3).for_each(|n| teach(&habits, keys(HERE, 5, n, n), true));
        assert_eq!(guess(&habits, &next), Some((1, vec![5], vec![next[3].clone()])));
        (1..=4).for_each(|n| teach(&habits, keys(HERE, n.into(), n, n), true));
        assert_eq!(guess(&habits, &next), Some((2, vec![7], vec![next[3].clone()])));
    }
}
